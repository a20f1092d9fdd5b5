CREATE TABLE t (id integer PRIMARY KEY, name text);
INSERT INTO t SELECT id, CASE id WHEN 1 THEN 'Sato' WHEN 2 THEN 'Sato' || chr(12288) END FROM generate_series(1, 9) id;

-- Only ASCII white space surrounds an array's elements; the second name ends in U+3000.
SELECT id FROM t WHERE name = ANY ('{Sato　}');
SELECT id FROM t WHERE name = ANY (' { Sato , x } ');
SELECT ' 5 '::integer, (' ' || id || chr(9))::integer, (chr(10) || 'true ')::boolean FROM t;
-- Clauses after parentheses belong to the query within them.
(SELECT id FROM t ORDER BY id LIMIT 3) OFFSET 2;
(SELECT id FROM t LIMIT 2) ORDER BY id DESC;
((SELECT id FROM t OFFSET 1) LIMIT 2) ORDER BY id DESC;
(WITH s AS (SELECT id FROM t) SELECT id FROM s LIMIT 2) ORDER BY id DESC;
(SELECT id FROM t ORDER BY id / 3) FETCH FIRST 1 ROW WITH TIES;

REJECT (SELECT id FROM t ORDER BY id LIMIT 3) ORDER BY id DESC
REJECT (SELECT id FROM t LIMIT 3) LIMIT 2
REJECT (SELECT id FROM t OFFSET 3) OFFSET 2

REJECT SELECT '5　'::integer
REJECT SELECT '　true'::boolean
REJECT SELECT '2026-01-01　'::timestamptz
REJECT SELECT (id || chr(12288))::integer FROM t
REJECT SELECT (chr(28) || id)::double precision FROM t
REJECT SELECT ('2026-01-0' || id || chr(8195))::date FROM t
REJECT SELECT (id || ' days' || chr(12288))::interval FROM t

REFUSE SELECT id FROM t WHERE name = N'Sato '
REFUSE SELECT id FROM t WHERE name::varchar = N'Sato'

DELETE FROM t WHERE id = 9;

-- BETWEEN is the same key as its two comparisons.
CREATE TABLE ranged (a integer); INSERT INTO ranged VALUES (0), (1), (2), (3), (NULL);

SELECT a >= 1 AND a <= 2, count(*) FROM ranged GROUP BY GROUPING SETS ((a BETWEEN 1 AND 2), (a >= 1));
SELECT a BETWEEN 1 AND 2, count(*) FROM ranged GROUP BY GROUPING SETS ((a >= 1 AND a <= 2), (a >= 1));
SELECT a BETWEEN 1 AND 2, count(*) FROM ranged GROUP BY GROUPING SETS ((a >= 1), (a <= 2));
SELECT count(*) FROM ranged GROUP BY DISTINCT ROLLUP (a BETWEEN 1 AND 2, a >= 1 AND a <= 2);
SELECT DISTINCT a BETWEEN 1 AND 2 FROM ranged GROUP BY ROLLUP (a BETWEEN 1 AND 2) ORDER BY a >= 1 AND a <= 2;

DELETE FROM ranged WHERE a = 1;
