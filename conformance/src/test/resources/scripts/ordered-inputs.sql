CREATE TABLE t (id integer PRIMARY KEY, v smallint, day date);
CREATE VIEW descending AS SELECT id, v FROM t ORDER BY v DESC, id;

-- The ORDER BY of the only FROM item decides where the outer query gives none.
SELECT id FROM (SELECT id FROM t ORDER BY v DESC, id) s LIMIT 2;
WITH x AS (SELECT id FROM t ORDER BY id DESC LIMIT 3) SELECT * FROM x WHERE id <> 3 LIMIT 1 OFFSET 1;
SELECT string_agg(id::text, ',') FROM descending;
SELECT id + 1 FROM descending LIMIT 1;
SELECT d::date, count(id) FROM generate_series('2024-01-31'::date, '2024-04-01', '1 month') d LEFT JOIN t ON day = d GROUP BY 1;
SELECT * FROM generate_series(2147483646, 2147483647) a, generate_series(1, -1, -0.75) b;
SELECT count(*) FROM generate_series(1, NULL);
SELECT stddev(v), stddev_pop(v * 0.01), var_samp(v) FROM t;

INSERT INTO t VALUES (1, 5, '2024-02-29'), (2, 32767, '2024-03-29'), (3, 7, '2024-03-31'), (4, 1, NULL);

UPDATE t SET v = 9 WHERE id = 4; DELETE FROM t WHERE id = 2;
