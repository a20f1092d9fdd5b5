CREATE TABLE loans (id integer PRIMARY KEY, branch integer NOT NULL, currency text NOT NULL, term integer NOT NULL, amount integer NOT NULL, reference text NOT NULL);
CREATE TABLE branches (branch integer PRIMARY KEY, region text NOT NULL);
INSERT INTO branches VALUES (1, 'north'), (2, 'south'), (3, 'south');
INSERT INTO loans VALUES (1, 1, 'EUR', 1, 100, '17'), (2, 2, 'EUR', 1, 50, '18'), (3, 3, 'EUR', 1, 7, '18'), (4, 2, 'USD', 1, 9, '19');

-- A failing row may take a rank, so neither an outer filter, a join nor an offset may hide it in a family.
SELECT * FROM (SELECT branch, sum(amount) FROM loans WHERE currency = 'EUR' AND amount / term > 1 GROUP BY 1 ORDER BY 2 DESC LIMIT 2) s WHERE branch > 1;
SELECT * FROM (SELECT branch, sum(amount) FROM loans WHERE currency = 'USD' AND amount / term > 1 GROUP BY 1 ORDER BY 2 DESC LIMIT 2) s WHERE branch > 1;
SELECT * FROM (SELECT branch, amount FROM loans WHERE currency = 'EUR' AND amount / term > 1 ORDER BY 2 DESC LIMIT 2) s JOIN branches USING (branch) WHERE region = 'south';
SELECT * FROM (SELECT branch, amount FROM loans WHERE currency = 'USD' AND amount / term > 1 ORDER BY 2 DESC LIMIT 2) s JOIN branches USING (branch) WHERE region = 'south';
SELECT * FROM (SELECT id, branch FROM loans WHERE currency = 'EUR' ORDER BY amount / term DESC LIMIT 2) s WHERE branch = 2;
SELECT * FROM (SELECT id, branch FROM loans WHERE currency = 'USD' ORDER BY amount / term DESC LIMIT 2) s WHERE branch = 3;
SELECT id FROM loans WHERE currency = 'EUR' AND amount / term > 1 ORDER BY amount DESC LIMIT 1 OFFSET 1;
SELECT id FROM loans WHERE currency = 'USD' AND amount / term > 1 ORDER BY amount DESC LIMIT 1 OFFSET 1;
-- A row whose partition key fails may belong to any partition.
SELECT reference::integer, max(amount) FROM loans GROUP BY 1 HAVING max(amount) < 1000;
SELECT reference::integer, max(amount) FROM loans GROUP BY 1 ORDER BY 2 LIMIT 2;
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY reference::integer ORDER BY id) AS n FROM loans) s WHERE n > 1;
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY reference::integer ORDER BY id) AS n FROM loans) s WHERE n = 2;
SELECT id FROM (SELECT id, rank() OVER (PARTITION BY reference::integer ORDER BY amount) AS n FROM loans) s WHERE n = 2;
SELECT id FROM (SELECT id, lag(id) OVER (PARTITION BY reference::integer ORDER BY id) AS previous FROM loans) s WHERE previous > 0;
SELECT id FROM (SELECT DISTINCT ON (reference::integer) id, amount FROM loans ORDER BY reference::integer, id DESC) s WHERE amount < 1000;
SELECT DISTINCT ON (reference::integer) id FROM loans WHERE currency = 'EUR' ORDER BY reference::integer, id DESC;
SELECT DISTINCT ON (reference::integer) id FROM loans WHERE currency = 'USD' ORDER BY reference::integer, id DESC;
SELECT date '2026-01-01' + reference::integer, min(amount) FROM loans GROUP BY 1 HAVING min(amount) < 1000;
-- A column that is never NULL can still hold an error.
SELECT branch, count(DISTINCT reference::bigint) FROM loans GROUP BY branch;
SELECT count(DISTINCT 10 / term) FROM loans;
SELECT count(ratio) FROM (SELECT 10 / term AS ratio FROM loans UNION ALL SELECT id FROM loans) s;
-- The first view reads no failing value, although it shares a join with views that do.
SELECT region, sum(amount) FROM loans JOIN branches USING (branch) GROUP BY 1;
SELECT region, 12 / term, sum(amount) FROM loans JOIN branches USING (branch) GROUP BY 1, 2;
SELECT branch, 12 / term, sum(amount) FROM loans GROUP BY 1, 2;

INSERT INTO loans VALUES (5, 1, 'EUR', 0, 5000, '17');

UPDATE loans SET term = 2, reference = '17 A' WHERE id = 5;

UPDATE loans SET reference = '17' WHERE id = 5;
