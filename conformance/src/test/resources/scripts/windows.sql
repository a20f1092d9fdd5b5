CREATE TABLE t (id integer PRIMARY KEY, g text, v numeric(10,2), at date);

SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY g ORDER BY v DESC, id) AS n FROM t) s WHERE n = 2;
SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY g ORDER BY v, id) AS n FROM t) s WHERE n = 2;
SELECT id FROM (SELECT *, row_number() OVER (ORDER BY v, id) AS n FROM t) s WHERE n BETWEEN 2 AND 3;
SELECT id FROM (SELECT *, row_number() OVER (ORDER BY v, id) AS n FROM t) s WHERE n < 3 AND g = 'a';
SELECT id FROM (SELECT *, row_number() OVER (ORDER BY v, id) AS n FROM t) s WHERE n < 1 OR n > 4;
SELECT id, n FROM (SELECT *, rank() OVER (PARTITION BY g ORDER BY v) AS n FROM t) s WHERE n <= 2;
SELECT id, lag(v, -1) OVER w, lead(v, 0) OVER w, lag(v, 2, -1) OVER w, ntile(4) OVER w, percent_rank() OVER w, cume_dist() OVER w FROM t WINDOW w AS (ORDER BY id);
SELECT id, string_agg(g, '-') OVER (w ROWS 2 PRECEDING), stddev(v) OVER w > 1 FROM t WINDOW w AS (ORDER BY id);
SELECT id, sum(v) OVER (ORDER BY at RANGE '2 days' PRECEDING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 0.5 PRECEDING AND 1.255 FOLLOWING) FROM t;
SELECT g, sum(v), sum(sum(v)) OVER (ORDER BY g), rank() OVER (ORDER BY count(*)) FROM t GROUP BY g;
SELECT DISTINCT ON (g) g, id FROM t ORDER BY g, v DESC NULLS LAST, id;
SELECT id FROM t ORDER BY v FETCH FIRST 2 ROWS WITH TIES;
SELECT id FROM t ORDER BY v, id OFFSET 2;
SELECT id FROM t ORDER BY id LIMIT 0;

INSERT INTO t VALUES (1, 'a', 1, '2024-01-01');

INSERT INTO t VALUES (2, 'a', 2.5, '2024-01-02'), (3, 'a', 2.5, '2024-01-05'), (4, 'b', NULL, NULL), (5, NULL, 0, '2024-01-03'), (6, 'b', 3, '2024-01-03');

UPDATE t SET v = 9 WHERE id = 1;

DELETE FROM t WHERE id IN (2, 6);

DELETE FROM t;
