CREATE TABLE t (id integer PRIMARY KEY, branch integer, amount numeric(12,2), rate double precision, small double precision);
INSERT INTO t VALUES (1, 1, NULL, 1.5, 1), (2, 2, 3.50, 'Infinity', 'Infinity'), (3, 3, -1.25, 'NaN', 'NaN'), (4, 3, 2, 1.7e308, NULL),
  (5, 4, 0, '-Infinity', '-Infinity'), (6, 4, NULL, -1.7e308, 0), (7, 5, NULL, NULL, 2), (8, 5, NULL, 5e-324, 3);

SELECT branch, sum(greatest(0, amount)), sum(least(0, amount)), sum(greatest(amount, 0)) FROM t GROUP BY branch;
SELECT id, count(*) OVER (ORDER BY rate RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM t;
SELECT id, count(*) OVER (ORDER BY rate DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM t;
SELECT id, count(*) OVER (ORDER BY rate RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM t;
SELECT id, count(*) OVER (ORDER BY small::real DESC RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM t;
SELECT id, count(*) OVER (ORDER BY rate RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING) FROM t;
SELECT id, count(*) OVER (ORDER BY rate DESC RANGE BETWEEN 1e308 FOLLOWING AND 1.7e308 FOLLOWING) FROM t;
-- A key that is written alike is read from its own grouping set, however its columns are qualified.
SELECT t.branch % 2 + 1, branch, count(*) FROM t GROUP BY GROUPING SETS ((branch), (branch % 2));
SELECT concat('B', branch::text), count(*) FROM t GROUP BY GROUPING SETS ((branch), (CAST(branch AS text)));

REFUSE SELECT concat('B', branch), count(*) FROM t GROUP BY GROUPING SETS ((branch), (branch::text))
REFUSE SELECT CASE WHEN branch = 1 THEN 'a' END, count(*) FROM t GROUP BY GROUPING SETS ((branch), (CASE branch WHEN 1 THEN 'a' END))
REFUSE SELECT mod(branch, 2), count(*) FROM t GROUP BY GROUPING SETS ((branch), (branch % 2))
REFUSE SELECT ceiling(amount + 1), count(*) FROM t GROUP BY GROUPING SETS ((amount + 1), (ceil(amount + 1)))
REFUSE SELECT count(*) FROM t GROUP BY ROLLUP (branch, branch % 2) HAVING mod(branch, 2) = 1

DELETE FROM t WHERE id IN (2, 6);

CREATE TABLE fees (amount numeric(18,2), cap integer);
INSERT INTO fees VALUES (10.40, NULL), (0.25, NULL);

-- The scale of a NULL operand must not round the sum.
SELECT sum(least(amount, cap)), avg(least(amount, cap)), sum(greatest(amount, cap, NULL)) FROM fees;
SELECT amount, sum(least(amount, cap)) OVER (ORDER BY amount) FROM fees;

INSERT INTO fees VALUES (7.5, 3);
