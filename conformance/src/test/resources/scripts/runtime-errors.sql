CREATE TABLE t (id integer PRIMARY KEY, kind text, n bigint, d integer); CREATE TABLE u (id integer, label text);

-- The bigint maximum plus 1.
SELECT id, n + 1 FROM t;
SELECT sum(n), avg(n) FROM t;
-- Views that share work, of which only one depends on the offending row.
SELECT sum(n + 1) FROM t WHERE kind = 'a';
SELECT sum(n + 1) FROM t WHERE kind = 'b';
SELECT id FROM t WHERE kind = 'a' AND 10 / d > 1;
SELECT id FROM t WHERE kind = 'b' AND 10 / d > 1;
-- A division guarded by CASE, by a filter, by FILTER and by a join.
SELECT id, CASE WHEN d <> 0 THEN 10 / d END FROM t;
SELECT sum(CASE WHEN d = 0 THEN 0 ELSE 10 / d END) FROM t;
SELECT id, 10 / d FROM t WHERE d <> 0;
SELECT * FROM (SELECT id, 10 / d AS q FROM t WHERE d <> 0) s WHERE q > 1;
SELECT sum(10 / d) FILTER (WHERE d <> 0) FROM t;
SELECT u.label, sum(10 / t.d) FROM t JOIN u USING (id) GROUP BY 1;
SELECT id, coalesce(n, 10 / d) FROM t;
SELECT id, CASE WHEN d <> 0 THEN (SELECT count(*) FROM u WHERE u.id = 10 / t.d) END FROM t;
SELECT id, CASE WHEN d <> 0 THEN 10 / d IN (SELECT id FROM u) END FROM t;
SELECT id, 10 / d FROM t;
SELECT max(10 / d), count(10 / d) FROM t;
SELECT 10 / d, count(*) FROM t GROUP BY 1;
SELECT id FROM t ORDER BY 10 / d, id LIMIT 2;
-- Subqueries that do not reach the offending row.
SELECT id, (SELECT count(*) FROM t WHERE t.id = u.id AND 10 / d > 1) FROM u;
SELECT id, (SELECT n FROM t WHERE t.id = u.id ORDER BY 10 / d LIMIT 1) FROM u;
SELECT id, (SELECT max(10 / d) FROM t WHERE t.id = u.id) FROM u;
SELECT id FROM u WHERE id > (SELECT sum(10 / d) FROM t WHERE t.id = u.id);
-- A scalar subquery with several rows.
SELECT id, (SELECT label FROM u WHERE u.id = t.id) FROM t;
SELECT id, CASE WHEN id > 100 THEN (SELECT label FROM u) END FROM t;

INSERT INTO t VALUES (1, 'a', 5, 2), (2, 'b', 9223372036854775806, 5); INSERT INTO u VALUES (1, 'x'), (5, 'y'), (5, 'z');

UPDATE t SET n = n + 1 WHERE id = 2;

UPDATE t SET n = 7 WHERE id = 2;

INSERT INTO t VALUES (3, 'a', 1, 0);

INSERT INTO u VALUES (1, 'w'), (3, 'v');

DELETE FROM u WHERE label = 'w'; UPDATE t SET d = 1 WHERE id = 3;

UPDATE t SET d = 0 WHERE id = 2;

DELETE FROM t WHERE id = 2;
