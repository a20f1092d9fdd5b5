CREATE TABLE t (id integer PRIMARY KEY, book text, profit double precision, hedge numeric(10,2), lots integer, held interval, day date);

SELECT percentile_cont(0.01) WITHIN GROUP (ORDER BY profit), percentile_disc(0.01) WITHIN GROUP (ORDER BY profit), count(*), max(profit) FROM t;
SELECT book, percentile_cont(0.5) WITHIN GROUP (ORDER BY hedge), percentile_cont(0.3) WITHIN GROUP (ORDER BY lots DESC),
  percentile_cont(0.25) WITHIN GROUP (ORDER BY held) FROM t GROUP BY book;
SELECT book, percentile_disc(0) WITHIN GROUP (ORDER BY hedge NULLS FIRST), percentile_disc(1) WITHIN GROUP (ORDER BY hedge DESC),
  percentile_disc(0.7) WITHIN GROUP (ORDER BY day), percentile_disc(0.5) WITHIN GROUP (ORDER BY book),
  percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY id), percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY id) FROM t GROUP BY ROLLUP (book);
SELECT book, mode() WITHIN GROUP (ORDER BY lots), mode() WITHIN GROUP (ORDER BY lots DESC), mode() WITHIN GROUP (ORDER BY book), string_agg(book, '' ORDER BY id) FROM t GROUP BY book;
SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY 10.0 / lots) FILTER (WHERE lots <> 0), mode() WITHIN GROUP (ORDER BY day) FILTER (WHERE id > 3) FROM t;
SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY 10 / lots) FROM t;
SELECT regr_sxx(nullif(lots, 0), 10 / lots) FROM t;
SELECT book, mode() WITHIN GROUP (ORDER BY 10 / lots) FROM t GROUP BY book;
SELECT book, percentile_disc(1.5) WITHIN GROUP (ORDER BY id) FROM t GROUP BY book;
SELECT id, (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY u.id) FROM t u WHERE u.id < t.id) FROM t WHERE id < 9;
SELECT book FROM t GROUP BY book HAVING percentile_cont(0.5) WITHIN GROUP (ORDER BY id) > 3;
SELECT book, corr(profit, hedge), covar_pop(profit, hedge), covar_samp(profit, hedge), regr_avgx(profit, hedge), regr_avgy(profit, hedge), regr_count(profit, hedge),
  regr_intercept(profit, hedge), regr_r2(profit, hedge), regr_slope(profit, hedge), regr_sxx(profit, hedge), regr_sxy(profit, hedge), regr_syy(profit, hedge) FROM t GROUP BY ROLLUP (book);
SELECT book, corr(lots, profit), covar_samp(lots, profit), regr_avgx(lots, profit), regr_intercept(lots, profit), regr_r2(lots, profit), regr_slope(lots, profit),
  regr_sxx(lots, profit), regr_syy(lots, profit) FROM t GROUP BY book;
SELECT corr(id, -id), corr(id, 1), regr_r2(1, id), regr_slope(id, '2'), covar_pop(id, NULL), regr_slope(hedge, id) FILTER (WHERE book = 'a') FROM t;
SELECT id, regr_count(profit, hedge) OVER (ORDER BY id), covar_samp(hedge, id) OVER (ORDER BY id ROWS 2 PRECEDING) FROM t WHERE id < 9;

INSERT INTO t VALUES (1, 'a', -1.5, 2.25, 3, '1 day', '2024-01-05'), (2, 'a', 4.25, 1.5, 3, '1 month', '2024-01-01'), (3, 'a', 0.1, NULL, 1, '3 hours', NULL),
  (4, 'a', 7, -3, 1, NULL, '2024-01-01'), (5, 'b', 2, 5, 2, '1 day', '2024-02-01'), (6, 'c', NULL, NULL, NULL, NULL, NULL),
  (7, 'd', 3, 5, 4, '1 day', '2024-02-01'), (8, 'd', 3, 6, 7, '2 days', '2024-02-01');

INSERT INTO t SELECT n, CASE WHEN n % 3 = 0 THEN 'e' ELSE 'f' END, n * n % 101 - 50.5, n % 17 * 1.25, nullif(n % 5, 0), n % 40 * interval '1 hour', date '2024-01-01' + n % 9
FROM generate_series(10, 400) n;

UPDATE t SET profit = -profit, lots = 0 WHERE id % 7 = 0; DELETE FROM t WHERE id % 11 = 0;

UPDATE t SET lots = 4 WHERE lots = 0; UPDATE t SET profit = 'Infinity' WHERE id IN (2, 5); UPDATE t SET profit = 'NaN' WHERE id = 8;

UPDATE t SET profit = 1 WHERE id IN (2, 5, 8); DELETE FROM t WHERE id > 30;

DELETE FROM t;

REJECT SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY book) FROM t
REJECT SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id, lots) FROM t
REJECT SELECT percentile_disc() WITHIN GROUP (ORDER BY id) FROM t
REJECT SELECT percentile_disc(-1) WITHIN GROUP (ORDER BY id) FROM t
REJECT SELECT percentile_disc(DISTINCT 0.5) WITHIN GROUP (ORDER BY id) FROM t
REJECT SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id) OVER () FROM t
REJECT SELECT percentile_disc(0.5, id) FROM t
REJECT SELECT corr(id) FROM t
REJECT SELECT corr(id, book) FROM t

REFUSE SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM t
REFUSE SELECT percentile_disc(lots) WITHIN GROUP (ORDER BY id) FROM t GROUP BY lots
REFUSE SELECT rank(1) WITHIN GROUP (ORDER BY id) FROM t
REFUSE SELECT corr(DISTINCT id, lots) FROM t
