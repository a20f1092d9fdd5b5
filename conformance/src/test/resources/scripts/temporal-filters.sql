-- Time starts at 2024-06-01 12:00:00 UTC.
CREATE TABLE events (id integer PRIMARY KEY, starts timestamptz, ends timestamp, day date);

SELECT id FROM events WHERE ends > now();
SELECT id FROM events WHERE now() BETWEEN starts AND ends;
SELECT count(*), max(id) FROM events WHERE starts >= now() - interval '1 hour';
SELECT id FROM events WHERE starts + interval '10 minutes' <= now();
SELECT id FROM events e WHERE NOT EXISTS (SELECT 1 FROM events f WHERE f.id > e.id AND f.starts < now());
SELECT e.id, f.id FROM events e LEFT JOIN events f ON f.id = e.id + 1 AND f.ends > now();
SELECT id FROM events WHERE day = date(now());
SELECT id FROM events WHERE starts >= date_trunc('day', now());

INSERT INTO events VALUES (1, '2024-06-01 11:30', '2024-06-01 12:00:10', '2024-06-01'), (2, '2024-06-01 12:05', '2024-06-01 13:00', '2024-06-02'),
    (3, NULL, NULL, NULL), (4, '2024-06-02 00:30+02', '2024-06-03', '2024-05-31');

ADVANCE 10000

ADVANCE 300000

UPDATE events SET ends = '2024-06-01 14:00' WHERE id = 1;

ADVANCE 3600000

DELETE FROM events WHERE id = 2;

ADVANCE 43200000

ADVANCE 864000000
