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

CREATE TABLE quotes (currency text, day integer, rate integer);
INSERT INTO quotes VALUES ('USD', 1, 90), ('USD', 3, 95), ('USD', 2, 99), ('CHF', 1, 7), ('CHF', 2, 8);
CREATE TABLE rates (currency text PRIMARY KEY, rate numeric);
INSERT INTO rates SELECT c, r FROM (VALUES ('USD', 1, 90), ('USD', 3, 95), ('USD', NULL, 99)) q (c, d, r) ORDER BY d DESC NULLS LAST ON CONFLICT DO NOTHING;
INSERT INTO rates VALUES ('CHF', 10), ('CHF', 9.5), ('CHF', 11) ORDER BY 2 ON CONFLICT DO NOTHING;
INSERT INTO rates SELECT 'GBP', n FROM (SELECT n FROM generate_series(1, 5) n ORDER BY n % 2, n DESC) s ON CONFLICT DO NOTHING;

SELECT * FROM rates;
SELECT DISTINCT ON (currency) currency, rate FROM (SELECT * FROM quotes ORDER BY currency, day DESC) s;
SELECT DISTINCT ON (currency) rate FROM (SELECT * FROM quotes ORDER BY currency, day DESC) s ORDER BY currency;

INSERT INTO quotes VALUES ('CHF', 3, 9);
