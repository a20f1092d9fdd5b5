-- As-of joins and joins on an OR have the rows of the joins that they replace.
CREATE TABLE x (id integer PRIMARY KEY, a integer, b integer, t integer, d integer); CREATE TABLE y (id integer PRIMARY KEY, a integer, b integer, t integer, d integer);

SELECT x.id, max(coalesce(y.t, 0)) FROM x JOIN y ON y.a = x.a AND coalesce(y.t, 0) <= x.t GROUP BY x.id;
SELECT x.id, max(greatest(y.t, 1)) FROM x JOIN y ON greatest(y.t, 1) <= x.t GROUP BY x.id;
SELECT x.id FROM x LEFT JOIN (SELECT DISTINCT ON (d) * FROM y ORDER BY d) y ON y.a = x.a OR y.b = x.b;
SELECT x.id, y.id, max(z.t) FROM x LEFT JOIN y ON y.a = x.a OR y.b = x.b LEFT JOIN y z ON z.t <= coalesce(y.t, 99) AND z.a <= x.a GROUP BY x.id, y.id;
SELECT x.id, y.id, max(z.t) FROM x LEFT JOIN y ON y.a = x.a OR y.b = x.b LEFT JOIN y z ON z.t <= y.t GROUP BY x.id, y.id;
SELECT x.id FROM x WHERE EXISTS (SELECT FROM y WHERE y.id = x.id OR (y.a = x.a AND y.t / x.d > 0));

INSERT INTO x VALUES (1, 1, 8, 10, 0), (2, 2, 7, 10, 1), (3, 9, 9, 0, 1); INSERT INTO y VALUES (1, 1, 8, 20, 1), (2, 2, 7, 5, 1), (3, 3, 1, NULL, 1);

DELETE FROM y WHERE id = 2;
