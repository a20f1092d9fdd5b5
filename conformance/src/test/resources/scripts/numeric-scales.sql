CREATE TABLE t (id integer PRIMARY KEY, g integer, balance numeric(12,2), rate numeric(8,4), n numeric, f double precision);

SELECT id, coalesce(balance, 0), coalesce(balance, 0)::text = '0', greatest(balance, 1), least(rate, balance, 2.5) FROM t;
SELECT id, coalesce(balance, 0) * coalesce(rate, 1), balance + coalesce(rate, 0), -coalesce(balance, 1.5) / 3, scale(coalesce(balance, 0)) FROM t;
SELECT g, sum(CASE WHEN balance > 0 THEN balance ELSE 0 END), sum(CASE WHEN balance < 0 THEN -balance ELSE 0 END) FROM t GROUP BY g;
SELECT g, sum(CASE WHEN balance >= 0 THEN balance ELSE 0 END), sum(CASE WHEN balance > 0 THEN balance ELSE 0.000 END) FROM t GROUP BY g;
SELECT g, sum(CASE WHEN id % 2 = 0 THEN balance WHEN id % 3 = 0 THEN rate ELSE 0 END), avg(coalesce(balance, 0)), sum(greatest(balance, 0)) FROM t GROUP BY g;
SELECT g, sum(coalesce(balance, 0) * coalesce(rate, 1)) FILTER (WHERE id > 1), coalesce(sum(balance), 0), var_pop(coalesce(balance, 0)) FROM t GROUP BY g;
SELECT g, sum(debit), sum(credit), sum(debit - credit) FROM (SELECT g, balance AS debit, 0 AS credit FROM t UNION ALL SELECT g + 1, 0, rate FROM t) s GROUP BY g;
SELECT id, sum(coalesce(balance, 0)) OVER (PARTITION BY g ORDER BY id), lag(balance, 1, 0) OVER (ORDER BY id) FROM t;
SELECT id, (SELECT sum(coalesce(u.balance, 0)) FROM t u WHERE u.id > t.id) FROM t;
SELECT id, count(*) OVER (ORDER BY balance RANGE 0.125 PRECEDING) FROM t WHERE coalesce(balance, 0) IN (0, 1.5, 178.000);
SELECT balance FROM t UNION ALL SELECT rate FROM t UNION ALL VALUES (3), (2.5);
SELECT x FROM (SELECT balance AS x FROM t) a FULL JOIN (SELECT rate AS x FROM t) b USING (x);
SELECT * FROM generate_series(1, 2, 0.25) a, generate_series(1, 2.5) b;
SELECT g, sum(DISTINCT n), avg(DISTINCT n), stddev_samp(n), stddev_pop(balance), stddev_samp(balance::integer), variance(id) FROM t GROUP BY g;
SELECT coalesce(rate, 0) > 1, round(coalesce(rate, 0), 1), coalesce(rate, 0) + 1.0000, coalesce(rate, 0)::integer, count(coalesce(rate, 0)) OVER () FROM t GROUP BY coalesce(rate, 0);
SELECT id FROM t JOIN (SELECT 1.00 AS id) s USING (id);
SELECT n FROM (SELECT 1.1 AS n) s JOIN t USING (n);
-- Signed zeros and values that are not finite.
SELECT g, sum(f)::text, avg(f)::text, min(f)::text, sum(f::real)::text, sum(DISTINCT f)::text, var_pop(f), stddev_samp(f) FROM t GROUP BY g;
SELECT f::text, count(*) FROM t GROUP BY f;
SELECT f::text FROM (SELECT f FROM t UNION SELECT f FROM t) s;
SELECT f::text FROM (SELECT f FROM t INTERSECT SELECT 0) s;
SELECT id, (sum(f) OVER (PARTITION BY g))::text, (sum(f) OVER (PARTITION BY g ORDER BY id))::text, (SELECT t.f::text) FROM t;

INSERT INTO t VALUES (1, 1, NULL, NULL, 0, '-0'), (2, 1, NULL, 1.5, 178, '-0'), (3, 2, 0, 0.25, 2.50, 1000000000000001), (4, 2, 178, NULL, 1.10, 1000000000000002),
    (5, 3, -1.5, 2, NULL, 'NaN'), (6, 3, 1.5, 3, 100, 1), (7, 4, 0, NULL, 0.0, 'Infinity'), (8, 5, -4, NULL, 7, NULL);

UPDATE t SET balance = 2.25, f = 3 WHERE id = 2; UPDATE t SET balance = NULL, f = 2 WHERE id IN (4, 5);

DELETE FROM t WHERE id IN (2, 3);
