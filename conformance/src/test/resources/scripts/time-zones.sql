-- Time starts at 2024-06-01 12:00:00 UTC. Rome repeats 02:00 to 03:00 on 27 October and skips it on 31 March.
ZONE Europe/Rome

CREATE TABLE t (id integer PRIMARY KEY, d date, local timestamp, instant timestamptz, n integer);
CREATE TABLE spans (id integer PRIMARY KEY, d date, instant timestamptz);

SELECT id FROM t WHERE d = (now() AT TIME ZONE 'Europe/Rome')::date;
SELECT id FROM t WHERE d = (now() AT TIME ZONE 'America/Chicago')::date + 1;
SELECT id, d < date(now()) FROM t WHERE instant::date <= date(now()) OR n = 1;
SELECT id FROM t WHERE instant >= date_trunc('day', now()) AND instant < date_trunc('day', now()) + interval '1 day';
SELECT id FROM t WHERE instant >= date_trunc('week', now(), 'Asia/Tokyo');
SELECT id FROM t WHERE instant < date_trunc('hour', now(), 'Asia/Kolkata');
SELECT id FROM t WHERE local <= now()::timestamp;
SELECT count(*), min(id) FROM t WHERE local > now()::timestamp;
SELECT id FROM t WHERE local < now() AND d <= now();
SELECT id FROM t WHERE instant > now() - interval '1 day';
SELECT id FROM t WHERE instant <= now() - interval '210 days';
SELECT id FROM t WHERE instant > now() + interval '-1 month 30 days -20 minutes';
SELECT a.id, b.id FROM t a LEFT JOIN t b ON b.id = a.id + 1 AND b.local < now()::timestamp;
SELECT id FROM t WHERE date(now()) - d <= n;
SELECT id FROM t WHERE d - date(now()) > n * 5000000000 / 7;
SELECT id FROM t WHERE now() - instant < interval '1 day';
SELECT id FROM t WHERE instant - now() > interval '-178000000 years';
SELECT instant::date, extract(hour FROM instant), min(instant::text), max(to_char(instant + interval '1 day', 'DD HH24 OF')) FROM t GROUP BY 1, 2;
SELECT id, count(*) OVER (ORDER BY instant RANGE interval '1 hour' PRECEDING) FROM t WHERE instant IN ('2024-10-27 02:30', '2024-10-27 03:10', '2024-10-27 00:10Z');
SELECT g::text FROM generate_series(date '2024-10-26', date '2024-10-28', interval '1 day') g;
-- Infinite and extreme bounds, and the ends of months.
SELECT id, d, isfinite(d), instant::text, d + 0 FROM spans WHERE d >= date(now()) - 1;
SELECT id, date_trunc('month', now()) < instant, instant <= now() FROM spans;
SELECT id FROM spans WHERE instant <= now() - interval '1 month';
SELECT id FROM spans WHERE d - date(now()) > 3;
SELECT min(d), max(d), count(DISTINCT instant) FROM spans;
SELECT id, count(*) OVER (ORDER BY instant RANGE BETWEEN interval '1 day' PRECEDING AND interval '1 day' FOLLOWING) FROM spans;

INSERT INTO t SELECT g, date '2024-10-25' + g % 5, timestamp '2024-10-27 01:10' + g * interval '20 minutes',
    timestamptz '2024-10-26 23:10Z' + g % 10 * interval '20 minutes' - CASE g / 10 WHEN 1 THEN 24 WHEN 2 THEN 5040 ELSE 0 END * interval '1 hour', g % 3
    FROM generate_series(0, 29) g;
INSERT INTO t VALUES (30, '2024-01-01', NULL, '2024-03-31 02:30', 1800000000), (31, '2024-01-01', NULL, '2025-06-02 09:30 America/Chicago', -1800000000);
INSERT INTO spans VALUES (1, 'infinity', 'infinity'), (2, '-infinity', '-infinity'), (3, '5874897-12-31', '294246-12-01'), (4, '4714-11-24 BC', '2024-09-30 12:00');

-- To 21:45 UTC on 26 October, and through the night.
ADVANCE 12735900000

ADVANCE 1800000

ADVANCE 7200000

ADVANCE 1500000

ADVANCE 1500000

UPDATE t SET local = local + interval '10 minutes', instant = instant + interval '10 minutes' WHERE id % 2 = 0;

ADVANCE 1800000

ADVANCE 1800000

ADVANCE 82800000

ADVANCE 1800000

-- To the afternoon of 30 October, and to the morning and the afternoon of 31 October.
ADVANCE 216000000

ADVANCE 64800000

ADVANCE 28800000
