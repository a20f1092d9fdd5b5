CREATE TABLE t (id integer);

SELECT substring('INV-2024-17' FROM '2024'), substr('INV-2024-17', '5'), substring('INV-2024-17' SIMILAR '%-#"%#"-%' ESCAPE '#');
SELECT regexp_replace('ref4711paid', '(.*?)(\d+)(.*)', '\2'), regexp_replace('abcd', '(a|ab)(c|bcd)(d*)', '\1,\2,\3');
SELECT to_date('2025-01-153', 'YYYY-MM-DD') FROM t;
SELECT timestamptz '2025-06-02 09:30 America/Chicago', interval '3 1h30m', interval '0.0000015 s', 9007199791611905::real;
SELECT stddev_samp(id), 1e-150 * 1e-150 * max(id) + 1 FROM t;

INSERT INTO t VALUES (0), (178);
