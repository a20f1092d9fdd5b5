CREATE TABLE loans (id integer PRIMARY KEY, branch integer, term integer, amount numeric(12,2), name text, maturity date, due text);
CREATE TABLE accounts (id integer PRIMARY KEY);
CREATE VIEW installments AS SELECT id, count(*) AS loan_count FROM loans WHERE 100 / term > 1 GROUP BY id;
INSERT INTO accounts VALUES (2), (3);
INSERT INTO loans VALUES (2, 1, 2, 20, 'b', '2020-01-31', '2020-01-05'), (3, 2, 5, 30, 'c', '2024-07-02', '2024-06-02');

-- FILTER guards every operand of its aggregate.
SELECT string_agg(name, ',' ORDER BY amount / term) FILTER (WHERE term <> 0) FROM loans;
SELECT string_agg(name, (10 / term)::text ORDER BY id) FILTER (WHERE term <> 0) FROM loans;
SELECT id, string_agg(name, (10 / term)::text) FILTER (WHERE term <> 0) OVER (ORDER BY id) FROM loans;
SELECT sum((SELECT count(*) FROM accounts WHERE id < 10 / term)) FILTER (WHERE term <> 0) FROM loans l;
-- CASE guards a correlated subquery.
SELECT id, CASE WHEN term <> 0 THEN (SELECT count(*) FROM loans b WHERE b.id < 10 / coalesce(a.term, 0)) END FROM loans a;
SELECT id, CASE WHEN term = 0 THEN false ELSE EXISTS (SELECT FROM loans b WHERE b.id = 10 / coalesce(a.term, 0)) END FROM loans a;
SELECT id, CASE WHEN branch = 2 THEN (SELECT b.id FROM loans b WHERE b.branch = a.branch ORDER BY b.amount / b.term LIMIT 1) END FROM loans a;
SELECT id, CASE WHEN branch = 2 THEN EXISTS (SELECT FROM loans c WHERE c.id = (SELECT id FROM loans b WHERE b.branch = a.branch)) END FROM loans a;
SELECT id, CASE WHEN term <> 0 THEN CASE WHEN 10 / term IN (SELECT id FROM accounts) THEN (SELECT count(*) FROM accounts WHERE id < 15 / term) END END FROM loans;
SELECT term, CASE WHEN term <> 0 AND count(*) > 0 THEN (SELECT count(*) FROM accounts WHERE id < 10 / coalesce(term, 0)) END FROM loans GROUP BY term;
SELECT string_agg(name, ',' ORDER BY (SELECT count(*) FROM accounts WHERE id / term > 0), id) FILTER (WHERE term <> 0) FROM loans;
-- The condition of such a CASE fails only for a row that reaches it.
SELECT id FROM loans l WHERE term = 0 OR CASE WHEN 10 / term > 0 THEN (SELECT sum(id * id) FROM accounts WHERE id = l.id) END > 5;
SELECT id, coalesce(nullif(branch, 2), CASE WHEN 10 / term > 0 THEN (SELECT sum(id * id) FROM accounts WHERE id = l.id) END) FROM loans l;
SELECT id FROM (SELECT id, CASE WHEN 10 / term > 0 THEN (SELECT sum(id * id) FROM accounts WHERE id = l.id) END FROM loans l) s;
SELECT id, CASE WHEN 10 / term > 0 THEN (SELECT sum(id * id) FROM accounts WHERE id = l.id) END FROM loans l;
-- Many guarded subqueries.
SELECT id, CASE WHEN term = 2 THEN (SELECT sum(id * 2) FROM accounts WHERE id = l.id) WHEN term = 3 THEN (SELECT sum(id * 3) FROM accounts WHERE id = l.id) WHEN term = 4 THEN (SELECT sum(id * 4) FROM accounts WHERE id = l.id) WHEN term = 5 THEN (SELECT sum(id * 5) FROM accounts WHERE id = l.id) WHEN term = 6 THEN (SELECT sum(id * 6) FROM accounts WHERE id = l.id) WHEN term = 7 THEN (SELECT sum(id * 7) FROM accounts WHERE id = l.id) WHEN term = 8 THEN (SELECT sum(id * 8) FROM accounts WHERE id = l.id) WHEN term = 9 THEN (SELECT sum(id * 9) FROM accounts WHERE id = l.id) WHEN term = 10 THEN (SELECT sum(id * 10) FROM accounts WHERE id = l.id) WHEN term = 11 THEN (SELECT sum(id * 11) FROM accounts WHERE id = l.id) WHEN term = 12 THEN (SELECT sum(id * 12) FROM accounts WHERE id = l.id) WHEN term = 13 THEN (SELECT sum(id * 13) FROM accounts WHERE id = l.id) WHEN term = 14 THEN (SELECT sum(id * 14) FROM accounts WHERE id = l.id) WHEN term = 15 THEN (SELECT sum(id * 15) FROM accounts WHERE id = l.id) WHEN term = 16 THEN (SELECT sum(id * 16) FROM accounts WHERE id = l.id) END FROM loans l;
-- CASE, FILTER, AND and OR guard a comparison with the clock.
SELECT id, CASE WHEN NOT isfinite(maturity) THEN 'perpetual' WHEN maturity - now()::date <= 30 THEN 'short' ELSE 'long' END FROM loans;
SELECT id, CASE WHEN term = 0 THEN NULL ELSE maturity + 360 / term < now() END FROM loans;
SELECT id FROM loans WHERE CASE WHEN due ~ '^[0-9]{4}-' THEN due::date = now()::date ELSE false END;
SELECT count(*) FILTER (WHERE isfinite(maturity) AND maturity - now()::date <= 30) FROM loans;
SELECT id FROM loans WHERE due !~ '^[0-9]{4}-' OR due::date < now()::date;
SELECT id, due::date < now()::date FROM loans;
-- A WHERE or a correlation rejects the row.
SELECT a.id FROM accounts a LEFT JOIN loans l ON a.id = 10 / l.term WHERE l.name = 'c';
SELECT id FROM accounts WHERE id IN (SELECT extract(day FROM due::date) FROM loans WHERE due ~ '^[0-9]{4}-');
SELECT a.id FROM accounts a JOIN loans l ON a.id = extract(day FROM l.due::date) WHERE l.due ~ '^[0-9]{4}-';
SELECT l.id FROM accounts a JOIN loans l ON a.id = extract(day FROM l.due::date);
SELECT a.id, l.id FROM accounts a LEFT JOIN loans l ON a.id = extract(day FROM l.due::date) AND l.due ~ '^[0-9]{4}-';
SELECT loan_count FROM accounts a JOIN installments USING (id) WHERE a.id = 2;
SELECT (SELECT loan_count FROM installments i WHERE i.id = a.id) FROM accounts a;

INSERT INTO loans VALUES (1, 1, 0, 10, 'a', 'infinity', 'on demand');

ADVANCE 86400000

DELETE FROM loans WHERE id = 1;
