CREATE TABLE t (id integer PRIMARY KEY, a integer, b integer, n integer, memo text); CREATE TABLE u (id integer, x integer);

SELECT memo FROM t WHERE memo NOT LIKE ALL (ARRAY['FEE%', 'TAX%']);
SELECT memo, memo NOT ILIKE ANY (SELECT x || '%' FROM u), memo NOT LIKE ALL (SELECT left(memo, 1) || '%' FROM t WHERE id < 3) FROM t;
-- Grouping sets.
SELECT a, a + 1, count(*) FROM t GROUP BY ROLLUP (a, a + 1);
SELECT a::text || 'z' AS label, a, mod(b, 2) FROM t GROUP BY a::text, b, b % 2, ROLLUP (a);
SELECT a + 1 AS k, count(*) FROM t GROUP BY GROUPING SETS ((k, b), (t.a + 1), (1), ());
SELECT a + b, a, grouping(a + b, a), sum(b) FROM t GROUP BY GROUPING SETS ((a + b), (a), (), ());
SELECT a, b, count(*) FROM t GROUP BY DISTINCT ROLLUP (a, b), CUBE (b, a);
SELECT a, b, count(*) FROM t GROUP BY a, ROLLUP ((a, b), b), GROUPING SETS (CUBE (a), ());
SELECT a, count(DISTINCT b), min(a) FROM t GROUP BY CUBE (1) HAVING a IS NULL OR a > 1;
SELECT * FROM (SELECT a, b, count(*) FROM t GROUP BY ROLLUP (a, b)) s WHERE b IS NULL AND a = 1;
SELECT k, a, count(*) FROM (SELECT 1 AS k, a FROM t) s GROUP BY ROLLUP (k, a);
SELECT p, q, count(*) FROM (SELECT a AS p, a AS q FROM t OFFSET 0) s GROUP BY GROUPING SETS (p, q);
SELECT a, a, count(*) FROM t GROUP BY ROLLUP (a);
SELECT 1 FROM t GROUP BY GROUPING SETS ((), ());
SELECT 1 FROM t WHERE id < 0 GROUP BY ();
SELECT count(*) FROM t WHERE id < 0 GROUP BY ROLLUP (a) HAVING false;
SELECT a, coalesce(a, -1), a IS NULL, sum(count(*)) OVER (ORDER BY grouping(a), a) FROM t GROUP BY ROLLUP (a);
SELECT a, (SELECT count(*) FROM u WHERE u.id = t.a), (SELECT grouping(a)) FROM t GROUP BY ROLLUP (a);
SELECT id, memo, count(*) FROM t GROUP BY id, ROLLUP (a);
SELECT id, (SELECT count(*) FROM (SELECT 1 FROM u WHERE u.id = t.id GROUP BY ROLLUP (x)) s) FROM t;
SELECT t.id, s.* FROM t, LATERAL (SELECT t.a, x, count(*) FROM u GROUP BY ROLLUP (t.a, x)) s;
SELECT id, t.id, count(*) FROM t JOIN u USING (id) GROUP BY ROLLUP (id);
-- Subqueries as keys.
SELECT (SELECT max(x) FROM u WHERE u.id = t.a), count(*) FROM t GROUP BY (SELECT max(x) FROM u WHERE u.id = t.a);
SELECT (SELECT max(x) FROM u WHERE u.id = t.a) AS m, count(*) FROM t GROUP BY ROLLUP (m);
SELECT (SELECT max(x) FROM u), count(*) FROM t GROUP BY ROLLUP ((SELECT max(x) FROM u));
SELECT a + 1 IN (SELECT id FROM u), count(*) FROM t GROUP BY ROLLUP (a + 1 IN (SELECT id FROM u));
SELECT a IN (SELECT id FROM u), count(*) FROM t GROUP BY 1 HAVING a IN (SELECT id FROM u);
SELECT EXISTS (SELECT FROM u WHERE u.id = t.a), count(*) FROM t GROUP BY 1 HAVING NOT EXISTS (SELECT FROM u WHERE u.id = t.a);
SELECT CASE WHEN n <> 0 THEN (SELECT count(*) FROM u WHERE x > 12 / n) END FROM t GROUP BY CASE WHEN n <> 0 THEN (SELECT count(*) FROM u WHERE x > 12 / n) END;
SELECT DISTINCT (SELECT max(x) FROM u WHERE u.id = t.a) FROM t ORDER BY (SELECT max(x) FROM u WHERE u.id = t.a);
SELECT a > 1 AND b > 1, count(*) FROM t GROUP BY 1 HAVING a > 1 AND b > 1;
SELECT NOT a IS NOT NULL FROM t GROUP BY a IS NOT NULL;
SELECT (SELECT t.a), a FROM t GROUP BY ROLLUP (a, (SELECT a));
SELECT a, (SELECT max(x) FROM u), sum((SELECT max(x) FROM u)) FROM t GROUP BY a HAVING count(*) < (SELECT max(x) FROM u);
SELECT id, row_number() OVER (), lag(id) OVER (), rank() OVER (), count(*) OVER (), last_value(id) OVER (), sum(id) OVER (ROWS 1 PRECEDING), ntile(NULL) OVER () FROM (SELECT id FROM t ORDER BY -id) s;
-- Names under LATERAL.
SELECT t.id, s.* FROM t, u JOIN LATERAL (SELECT a, x) s ON true;
SELECT id, (SELECT max(y) FROM u, (SELECT id AS y) s), (SELECT max(y) FROM u, LATERAL (SELECT id AS y) s) FROM t;
SELECT id, (SELECT max(y) FROM LATERAL (SELECT id AS y) s, u), (SELECT count(*) FROM u, (VALUES (1)) v (p) JOIN (VALUES (2)) w (q) ON id = p) FROM t;
SELECT t.id, j.y FROM t, (u t CROSS JOIN LATERAL (SELECT x AS y) s) j;
-- An error in a key that the outer query does not read.
SELECT count(*) FROM (SELECT DISTINCT 12 / n FROM t) s;
SELECT count(*) FROM (SELECT 12 / n FROM t UNION SELECT x FROM u) s;
SELECT count(*) FROM (SELECT x FROM u EXCEPT SELECT 12 / n FROM t) s;
SELECT count(*) FROM (SELECT 12 / n FROM t INTERSECT ALL SELECT x FROM u) s;
SELECT a FROM t GROUP BY a, 12 / n;
SELECT max(a) FROM t GROUP BY 12 / n;
SELECT a FROM (SELECT DISTINCT a, 12 / n AS q FROM t) s WHERE a > 0 OR q > 0;
SELECT count(*) FROM (SELECT DISTINCT ON (12 / n) id FROM t) s;
SELECT count(*) FROM (SELECT id FROM t ORDER BY 12 / n LIMIT 2) s;
SELECT id, rank() OVER (ORDER BY 12 / n) FROM t;
SELECT id, row_number() OVER (PARTITION BY 12 / n ORDER BY id) FROM t;
SELECT id, count(*) OVER (PARTITION BY 12 / n) FROM t;
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY 12 / n ORDER BY id) AS r FROM t) s WHERE r = 1;
SELECT count(DISTINCT 12 / n) FROM t;
SELECT string_agg(memo, ',' ORDER BY 12 / n, id) FROM t;

INSERT INTO t VALUES (1, 1, 1, 4, 'FEE x'), (2, 1, 2, 3, 'TAX y'), (3, 2, 2, 4, 'wire'), (4, NULL, NULL, 1, NULL), (5, 3, 1, 2, '7th');
INSERT INTO u VALUES (1, 7), (1, 3), (2, 4);

INSERT INTO t VALUES (6, 2, 5, 0, 'fee');

DELETE FROM t WHERE id IN (1, 6); INSERT INTO u VALUES (NULL, NULL);

REJECT SELECT * FROM t, u JOIN LATERAL (SELECT id) s ON true
REJECT SELECT * FROM t JOIN (u JOIN LATERAL (SELECT id) s ON true) ON true
REJECT SELECT * FROM t RIGHT JOIN LATERAL (SELECT t.id) s ON true
REJECT SELECT * FROM t, (SELECT a) s
REJECT SELECT * FROM t, LATERAL (SELECT max(t.a)) s
REJECT SELECT memo FROM t GROUP BY ROLLUP (id)
REJECT SELECT (SELECT max(x) FROM u WHERE u.id = t.b) FROM t GROUP BY (SELECT max(x) FROM u WHERE u.id = t.a)
REJECT SELECT (SELECT max(a)) FROM t GROUP BY (SELECT max(a))

REFUSE SELECT a AS p, a AS q, count(*) FROM t GROUP BY GROUPING SETS (1, 2)
REFUSE SELECT a AS p, a AS q, count(*) FROM t GROUP BY ROLLUP (p, q)
REFUSE SELECT a BETWEEN 1 AND 2, a::bigint + 1, a + 5000000000, count(*) FROM t GROUP BY GROUPING SETS ((a), (a >= 1), (a::bigint))
REFUSE SELECT a IS NULL, a IS NOT NULL, count(*) FROM t GROUP BY GROUPING SETS ((a), (a IS NULL))
REFUSE SELECT a, +a FROM t GROUP BY GROUPING SETS (a, +a)
REFUSE SELECT concat(a, 'z') FROM t GROUP BY a::text, ROLLUP (a)
REFUSE SELECT mod(a + b, 2) FROM t GROUP BY (a + b) % 2, b, ROLLUP (a)
REFUSE SELECT +a, a FROM t GROUP BY ROLLUP (1, a)
REFUSE SELECT mod(a, 2), a % 2 AS remainder, count(*) FROM t GROUP BY ROLLUP (mod(a, 2), a % 2)
