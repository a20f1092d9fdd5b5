CREATE TABLE t (i integer, n numeric(12,4), d double precision);

SELECT i::real, n::real, d::real, - d::real, abs(n::real), '1e-7'::real, n::real::text FROM t;
SELECT i::real / n::real, n::real * '3', i::real / 3, n::real + n, n::real - d, sqrt(abs(n::real)) FROM t;
SELECT i::real = i, n::real = n, n::real = '0.1', n::real < d, i::real IN (16777217, 3), i IN (3::real, 16777216::real) FROM t;
SELECT coalesce(i, n::real), greatest(n::real, d), nullif(n::real, 1), nullif(i, 3::real), n::real::numeric, n::real::integer FROM t;
SELECT min(n::real), avg(n::real), count(DISTINCT i::real), sum((i % 5)::real) FROM t;

INSERT INTO t VALUES (16777217, 0.1, 0.1), (3, -1234567.891, 1e20), (NULL, 2.5, -0.0);

INSERT INTO t VALUES (1, 1, 1e300);

DELETE FROM t WHERE i = 1;
