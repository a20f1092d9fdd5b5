-- A group shows any one of its equal values.
IGNORE SCALES

CREATE TABLE a (id integer PRIMARY KEY, x integer, name text); CREATE TABLE b (a_id integer, y integer, amount numeric, span interval);

SELECT * FROM a WHERE x NOT IN (SELECT y FROM b);
SELECT id, x IN (SELECT y FROM b WHERE a_id = a.id), x > ALL (SELECT y FROM b), NULL IN (SELECT y FROM b) FROM a;
SELECT id, (SELECT count(*) + a.x FROM b WHERE a_id = a.id) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE a_id = a.id HAVING count(*) <> 1) FROM a;
SELECT a_id, (SELECT name FROM a WHERE id = b.a_id), (SELECT 7 FROM a WHERE id = b.y AND x > 1) FROM b;
SELECT id, (SELECT x + 1), (VALUES (x)), (SELECT max(v) FROM (VALUES (id), (x), (2)) s (v)) FROM a;
-- Aggregates that belong to the outer query, and subqueries over groups.
SELECT name, (SELECT sum(a.x) + count(*) FROM b) FROM a GROUP BY name;
SELECT (SELECT max(a.x)) FROM a;
SELECT x, (SELECT count(*) FROM b WHERE y = a.x), sum((SELECT min(y) FROM b WHERE a_id = a.id)) FROM a GROUP BY x HAVING count(*) IN (SELECT y FROM b);
SELECT (SELECT min(y) FROM b WHERE a_id = a.id), count(*) FROM a GROUP BY 1;
SELECT a.*, count(y) FROM a LEFT JOIN b ON a_id = id GROUP BY a.id;
-- Correlation across two levels, through a set operation, a limit and a common table.
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE y IN (SELECT x FROM a c WHERE c.id <> a.id AND c.id > b.a_id));
SELECT id FROM a WHERE x IN (SELECT y FROM b WHERE a_id = id UNION SELECT id EXCEPT SELECT 2);
SELECT id, s.y FROM a LEFT JOIN LATERAL (SELECT y FROM b WHERE a_id = a.id ORDER BY y DESC LIMIT 2) s ON true;
SELECT id, (WITH w AS (SELECT y FROM b WHERE a_id <= a.id) SELECT count(*) FROM w WHERE y = (SELECT max(y) FROM w)) FROM a;
SELECT id, y FROM a LEFT JOIN b ON a_id = id AND y = (SELECT max(y) FROM b c WHERE c.a_id = a.id AND c.y <= b.y + 1);
-- Values that are equal without being identical.
SELECT amount, (SELECT b.amount::text || count(*) FROM b c WHERE c.amount = b.amount) FROM b;
SELECT (SELECT date '2024-02-01' + b.span + count(*) * interval '1 hour' FROM b c WHERE c.span = b.span) FROM b;
SELECT amount, count(*), count(DISTINCT span) FROM b GROUP BY amount;
SELECT id, x = ANY ('{1, 3}'), x <> ALL ('{2,NULL}'::int[]), x = ANY ('{}'), name LIKE ANY ('{"p%","a,\"b"}'), x > ALL (ARRAY[1, id]) FROM a;
SELECT 1 FROM a GROUP BY 1;
SELECT count(*) FROM (SELECT FROM a UNION SELECT FROM b) s;
SELECT a_id, y, grouping(a_id, y), count(*), var_pop(y), variance(amount), string_agg(DISTINCT y::text, ',' ORDER BY y::text) FROM b GROUP BY CUBE (a_id, y);
SELECT NULL AS c UNION SELECT x FROM a UNION ALL SELECT '7';

INSERT INTO a VALUES (1, 1, 'p'), (2, 2, 'p'), (3, NULL, 'q'), (4, 3, NULL);

INSERT INTO b VALUES (1, 1, 1.0, '1 mon'), (1, 2, 1.00, '30 days'), (2, 2, 2, '1 day'), (NULL, 5, NULL, '24 hours');

INSERT INTO b VALUES (2, NULL, 1, NULL), (3, 2, 2.50, '1 mon');

UPDATE a SET x = 2 WHERE id = 3; DELETE FROM b WHERE y IS NULL OR y = 1;

DELETE FROM b;
