ZONE Europe/Rome

CREATE VIEW offsets AS SELECT g FROM generate_series('2024-09-06 00:00+09'::text::timestamptz, '2024-09-08 00:00+09'::text::timestamptz, '1 day') g;
CREATE VIEW calendar AS SELECT g FROM generate_series(date '2024-09-06', date '2024-09-10', '1 day') g;
CREATE VIEW countdown AS SELECT g FROM generate_series(date '2024-11-10', date '2024-09-08', '-1 day') g;
CREATE VIEW months AS SELECT g FROM generate_series(date '2024-01-31', date '2025-01-01', '1 month') g;
CREATE VIEW nothing AS SELECT g FROM generate_series(date '2024-02-01', date '2024-01-01', '1 day') g;
CREATE VIEW nights AS SELECT g FROM generate_series(timestamp '2024-03-30 02:30'::timestamptz, date '2024-04-02', '1 day') g;

-- PostgreSQL's series keeps the later time that replaces a skipped one.
REFUSE SELECT count(*) FROM nights

ZONE America/Santiago

REFUSE SELECT count(*) FROM calendar

ZONE Europe/Rome

SELECT extract(epoch FROM g) FROM offsets;
SELECT extract(epoch FROM g) FROM calendar;
SELECT extract(epoch FROM g) FROM countdown;
SELECT extract(epoch FROM g) FROM months;
SELECT count(*) FROM nothing;

ZONE Europe/Paris
