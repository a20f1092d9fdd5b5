-- Each query counts rows, and all amounts differ, so its result is the same for every choice among tied rows.
CREATE TABLE balances (id integer PRIMARY KEY, account integer, value_date date, amount numeric(12,2));
INSERT INTO balances VALUES (1, 1, '2026-01-05', 900), (2, 1, '2026-01-05', 100), (3, 2, '2026-01-05', 800), (4, 2, '2026-01-05', 200);

SELECT count(id) FROM (SELECT id, rank() OVER (ORDER BY amount DESC) AS r FROM (SELECT DISTINCT ON (account) id, amount FROM balances ORDER BY account, value_date) l) s WHERE r = 1;
SELECT count(id) FROM (SELECT id, dense_rank() OVER (ORDER BY amount DESC) AS r FROM (SELECT id, amount, row_number() OVER (PARTITION BY account ORDER BY value_date) AS n FROM balances) l WHERE n = 1) s WHERE r <= 2;
SELECT count(id) FROM (SELECT id FROM (SELECT id, amount FROM balances ORDER BY value_date LIMIT 1) l ORDER BY amount DESC FETCH FIRST 1 ROW WITH TIES) s;
SELECT count(id) FROM (SELECT id, rank() OVER (ORDER BY running) AS r FROM (SELECT id, sum(amount) OVER (ORDER BY value_date ROWS UNBOUNDED PRECEDING) AS running FROM balances) l) s WHERE r <= 5;
WITH newest AS (SELECT id, amount FROM balances ORDER BY value_date LIMIT 1) SELECT count(id) FROM newest a WHERE CASE WHEN amount <> 0 THEN EXISTS (SELECT 1 FROM newest b WHERE b.amount / a.amount = 1) END;
WITH newest AS (SELECT id, amount FROM balances ORDER BY value_date LIMIT 1) SELECT count(id) FROM newest a WHERE EXISTS (SELECT 1 FROM newest b WHERE b.amount >= a.amount AND b.amount <= a.amount LIMIT 1);
WITH newest AS (SELECT id, amount FROM balances ORDER BY value_date LIMIT 1) SELECT count(id) FROM newest a WHERE amount = (SELECT sum(amount) FROM newest);

INSERT INTO balances VALUES (5, 3, '2026-01-05', 50);

DELETE FROM balances WHERE id = 2;
