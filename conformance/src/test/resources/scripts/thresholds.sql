-- Groups are large enough for the join to sort them.
CREATE TABLE t (id integer PRIMARY KEY, g integer, v numeric(12,2), label text); CREATE TABLE limits (g integer, v numeric, label text);

SELECT * FROM t WHERE v > (SELECT avg(v) FROM limits);
SELECT g, sum(v), count(*) FROM t WHERE (SELECT sum(v) FROM limits) >= id GROUP BY g;
SELECT id FROM t WHERE v * 2 <= (SELECT max(v) FROM limits l WHERE l.g = t.g);
SELECT id FROM t WHERE id / 100 < (SELECT count(*) FROM limits l WHERE l.g = t.g);
SELECT id FROM t WHERE id / 100 >= (SELECT count(*) FROM limits l WHERE l.g = t.g);
SELECT id FROM t WHERE v < coalesce((SELECT v FROM limits l WHERE l.g = t.g ORDER BY v LIMIT 1), 50);
SELECT id FROM t WHERE label || '.' < (SELECT min(label) FROM limits);
SELECT id FROM t WHERE v > ALL (SELECT v FROM limits);
SELECT id FROM t WHERE v <= ANY (SELECT v FROM limits l WHERE l.g = t.g);
SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM limits l WHERE l.g = t.g AND l.label >= t.label AND l.v > 0);
SELECT id FROM t WHERE v > (SELECT 1000 / (sum(v) - 77) FROM limits);
SELECT id / 3, sum(v) FROM t GROUP BY 1 HAVING sum(v) > (SELECT max(v) FROM limits);
SELECT id FROM (SELECT id, rank() OVER (PARTITION BY g ORDER BY v DESC) AS n FROM t) s WHERE n <= 9;
SELECT id, n FROM (SELECT id, dense_rank() OVER (ORDER BY v / 3 NULLS FIRST, g) AS n FROM t) s WHERE n = 4;
SELECT id, v = max(v) OVER (PARTITION BY g), first_value(id) OVER (PARTITION BY g ORDER BY v, id) FROM t;
SELECT g FROM t INTERSECT ALL SELECT id % 3 FROM t WHERE v > 20;

INSERT INTO t SELECT i, i % 2, nullif(i % 301, 7) * 0.5, 'a label beyond seven bytes ' || i % 500 FROM generate_series(1, 3000) i;

INSERT INTO limits VALUES (0, 40, 'a label beyond seven bytes 3'), (1, 100.5, 'b');

INSERT INTO limits VALUES (0, 60.000, 'a label beyond seven bytes 25'), (1, 2, 'a label beyond seven bytes 4');

UPDATE t SET v = v + 10, label = label || 'x' WHERE id % 7 = 0; DELETE FROM t WHERE id % 11 = 0; UPDATE limits SET v = v + 15;

INSERT INTO t SELECT i, i % 2, i % 90, 'a label' || i FROM generate_series(4000, 4500) i; DELETE FROM limits WHERE v > 100;

UPDATE limits SET v = 77, label = 'c' WHERE g = 1; UPDATE limits SET v = 0 WHERE g = 0;

UPDATE limits SET v = NULL WHERE g = 0; UPDATE limits SET v = 140, label = 'a label beyond seven bytes 1' WHERE g = 1;

DELETE FROM t WHERE g = 0; UPDATE limits SET v = 5;

INSERT INTO t SELECT i, 0, i % 50, 'z' FROM generate_series(5000, 5500) i; UPDATE limits SET v = 30;

DELETE FROM limits;
