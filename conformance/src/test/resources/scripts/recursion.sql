CREATE TABLE entities (id integer PRIMARY KEY, parent_id integer, name varchar(20), share numeric(5,2), divisor integer);
CREATE TABLE edges (source integer, target integer);

WITH RECURSIVE t (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 3000) SELECT count(*), sum(n) FROM t;
WITH RECURSIVE f (a, b) AS (SELECT 0::numeric, 1::numeric UNION ALL SELECT b, a + b FROM f WHERE a < 1e30) SELECT a FROM f;
WITH RECURSIVE d (day) AS (SELECT date '2024-02-27' UNION SELECT day + 1 FROM d WHERE day < '2024-03-02') TABLE d;
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n FROM t WHERE false) TABLE t;
WITH RECURSIVE t AS (SELECT FROM entities UNION ALL SELECT FROM t WHERE false) SELECT count(*) FROM t;
-- Depth, path, and a product whose scale grows.
WITH RECURSIVE tree (id, depth, path, share) AS (SELECT id, 0, name::text, 1.0 FROM entities WHERE parent_id IS NULL
  UNION ALL SELECT e.id, depth + 1, path || '/' || e.name, tree.share * e.share FROM entities e JOIN tree ON e.parent_id = tree.id) TABLE tree;
WITH RECURSIVE up AS (SELECT * FROM entities WHERE id = 4 UNION SELECT e.* FROM entities e, up WHERE e.id = up.parent_id) TABLE up;
WITH RECURSIVE reach (id) AS (SELECT 1 UNION SELECT target FROM reach JOIN edges ON source = id) TABLE reach;
WITH RECURSIVE reach (id) AS (SELECT 1 UNION SELECT CASE id WHEN source THEN target ELSE source END FROM reach JOIN edges ON id IN (source, target)) TABLE reach;
WITH RECURSIVE walk (id, path, is_cycle) AS (SELECT 1, ARRAY[1], false
  UNION ALL SELECT target, path || target, target = ANY (path) FROM walk JOIN edges ON source = id WHERE NOT is_cycle)
  SELECT id, array_to_string(path, '>'), cardinality(path), path[2], is_cycle FROM walk;
WITH RECURSIVE tree (id, names) AS (SELECT id, ARRAY[name::text] FROM entities WHERE parent_id IS NULL
  UNION SELECT e.id, names || e.name::text FROM tree JOIN entities e ON parent_id = tree.id WHERE e.name <> ALL (names)) SELECT id, names::text FROM tree;
-- Queries without a reference to themselves, references to later queries, and hidden names.
WITH RECURSIVE a AS (SELECT NULL AS x UNION SELECT 1), b AS (SELECT count(*) FROM entities) SELECT * FROM a, b;
WITH RECURSIVE a (n) AS (SELECT * FROM b UNION SELECT n + 1 FROM a WHERE n < 9), b (n) AS (SELECT 5 UNION ALL SELECT n + 1 FROM b WHERE n < 7) TABLE a;
WITH RECURSIVE a AS (TABLE edges), edges (n) AS (SELECT 1 UNION SELECT id FROM edges JOIN entities ON parent_id = n) TABLE a;
WITH RECURSIVE t (n) AS (WITH t AS (SELECT 5) SELECT 1 UNION ALL TABLE t) TABLE t;
WITH RECURSIVE t (n) AS (WITH bound AS (SELECT max(id) AS m FROM entities) SELECT 1 UNION ALL SELECT n + 1 FROM t, bound WHERE n < m) TABLE t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT 1 UNION SELECT 3 UNION ALL SELECT n + 1 FROM t WHERE n < 5) TABLE t;
-- The recursive term runs once even without a seed, and its aggregates see one iteration.
WITH RECURSIVE t (n) AS (SELECT id::bigint FROM entities UNION SELECT count(*) + 10 FROM (TABLE t) s) TABLE t;
-- An error in one row, and a branch that no row reaches.
WITH RECURSIVE t (id, q) AS (SELECT 1, 1000 UNION SELECT e.id, q / divisor FROM t JOIN entities e ON parent_id = t.id) TABLE t;
WITH RECURSIVE t (id) AS (SELECT 1 UNION SELECT e.id FROM t JOIN entities e ON parent_id = t.id AND t.id / divisor >= 0) TABLE t;
SELECT id, CASE WHEN id > 99 THEN (WITH RECURSIVE t (n) AS (SELECT e.id UNION ALL SELECT n FROM t) SELECT count(*) FROM t) END FROM entities e;
SELECT id, (WITH RECURSIVE up (id, parent_id) AS (SELECT e.id, e.parent_id UNION SELECT p.id, p.parent_id FROM up JOIN entities p ON p.id = up.parent_id)
  SELECT id FROM up WHERE parent_id IS NULL) AS root_id FROM entities e;

INSERT INTO entities VALUES (1, NULL, 'holding', 1, 1), (2, 1, 'bank', 0.6, 2), (3, 2, 'fund', 0.5, 3), (4, 3, 'vehicle', 0.25, 1), (5, NULL, 'rival', 1, 1), (6, 5, 'broker', 0.9, 1);
INSERT INTO edges VALUES (1, 2), (2, 3), (3, 4), (4, 2), (1, 5), (5, 6), (6, 7), (7, 4);

-- The cycle stays reachable, by a longer path.
UPDATE entities SET parent_id = 4 WHERE id = 5; DELETE FROM edges WHERE source = 1 AND target = 2;

-- The cycle must not support itself.
UPDATE entities SET divisor = 0 WHERE id = 6; DELETE FROM edges WHERE source = 6;

UPDATE entities SET parent_id = 6 WHERE id = 2; INSERT INTO edges VALUES (6, 3), (3, 1);

UPDATE entities SET parent_id = 1, divisor = 1 WHERE id IN (2, 6); DELETE FROM edges;

REJECT WITH RECURSIVE t (n) AS (SELECT n FROM t) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 INTERSECT SELECT n FROM t) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT n FROM t UNION SELECT 1) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT a.n FROM t a, t b) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT id FROM entities WHERE id IN (SELECT n FROM t)) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT id FROM entities LEFT JOIN t ON n = id) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT id FROM t FULL JOIN entities ON n = id) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION (SELECT 2 EXCEPT SELECT n FROM t)) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION (SELECT n FROM t INTERSECT ALL SELECT 2)) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT max(n) FROM t) TABLE t
REJECT WITH RECURSIVE t (n) AS (WITH w AS (TABLE t) SELECT 1 UNION TABLE w) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n FROM t ORDER BY 1) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n FROM t LIMIT 1) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n, n FROM t) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n::bigint FROM t) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT name FROM entities UNION SELECT n || 'x' FROM t) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT share FROM entities UNION SELECT n + 0 FROM t) TABLE t
REJECT WITH RECURSIVE t (n) AS (SELECT NULL UNION SELECT id FROM t, entities) TABLE t
REJECT WITH RECURSIVE a (n) AS (SELECT 1 UNION TABLE b), b (n) AS (SELECT 1 UNION TABLE a) TABLE a

REFUSE WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n FROM t) CYCLE n SET is_cycle USING path TABLE t
REFUSE WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n FROM t) SEARCH DEPTH FIRST BY n SET position TABLE t
REFUSE WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT (WITH RECURSIVE u (m) AS (SELECT n UNION TABLE u) TABLE u) FROM t) TABLE t
REFUSE WITH RECURSIVE t (n) AS (SELECT 1 UNION (WITH RECURSIVE w AS (TABLE t), u (m) AS (SELECT 1 UNION SELECT n FROM u, w) TABLE u)) TABLE t

-- These first terms have no precision or length, so the recursive term may have other values.
CREATE TABLE shares (parent integer, child integer, share numeric(5,4), name varchar(5)); INSERT INTO shares VALUES (1, 2, 0.5, 'ab'), (2, 3, 0.3333, 'cdefg');

WITH RECURSIVE r (id, value) AS (SELECT child, share::numeric FROM shares UNION ALL SELECT child, value * share FROM r JOIN shares ON parent = id) TABLE r;
WITH RECURSIVE r (id, value) AS (SELECT 1, max(share) FROM shares UNION ALL SELECT child, value * share FROM r JOIN shares ON parent = id) TABLE r;
WITH RECURSIVE r (id, value) AS (SELECT child, CASE WHEN child > 2 THEN share END FROM shares UNION ALL SELECT child, value * share FROM r JOIN shares ON parent = id) TABLE r;
WITH RECURSIVE r (id, path) AS (SELECT child, name::varchar FROM shares UNION ALL SELECT child, path || name FROM r JOIN shares ON parent = id) TABLE r;
WITH RECURSIVE r (id, path) AS (SELECT child, ARRAY[name::text] FROM shares UNION ALL SELECT child, path || name FROM r JOIN shares ON parent = id) SELECT array_to_string(path, '/') FROM r;

UPDATE shares SET share = 0.0007 WHERE parent = 2;
