CREATE TABLE x (id integer PRIMARY KEY, a integer, b text, t integer); CREATE TABLE y (id integer PRIMARY KEY, a integer, b text, t integer);

-- An as-of join whose only equalities are under an OR keeps its unmatched left rows.
SELECT DISTINCT ON (x.id) x.id, y.id FROM x LEFT JOIN y ON y.t <= x.t AND (y.a = x.a OR y.b = x.b) ORDER BY x.id, y.t DESC, y.id;
SELECT x.id, min(y.t) FROM x LEFT JOIN y ON y.t > x.t AND (y.a = x.a OR y.b = x.b) GROUP BY x.id;
SELECT x.id, max(y.t) FROM x JOIN y ON y.t <= x.t AND (y.a = x.a OR y.b = x.b) GROUP BY x.id;
SELECT * FROM (SELECT x.id, y.t, rank() OVER (PARTITION BY x.id ORDER BY y.t DESC) AS r FROM x LEFT JOIN y ON y.t <= x.t AND (y.a = x.a OR y.b = x.b)) s WHERE r = 1;

INSERT INTO x VALUES (1, 1, 'p', 10), (2, 2, 'q', 10), (3, NULL, NULL, 10), (4, 1, 'q', 0), (5, 1, 'p', NULL);

INSERT INTO y VALUES (1, 1, 'p', 5), (2, 9, 'p', 7), (3, 2, NULL, 12), (4, 1, 'q', 7);

DELETE FROM y WHERE id IN (2, 4); UPDATE x SET t = 20 WHERE id = 2;

DELETE FROM y;
