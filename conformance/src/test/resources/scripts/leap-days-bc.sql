-- The leap years BC are 1, 5, 9 and so on.
CREATE TABLE events (id integer PRIMARY KEY, spelling text, day date);

INSERT INTO events VALUES (1, '0001-02-29 BC', '0001-02-29 BC'), (2, '0005-02-29 10:00:00 bc', NULL), (3, '0401-02-29 10:00:00+02 BC', NULL);

SELECT id, day - date '0001-01-01' AS days, spelling::date::text AS parsed, spelling::timestamp::text AS local FROM events;
SELECT id FROM events WHERE day = date '0001-02-29 BC';

ZONE Etc/GMT-3

SELECT id, spelling::timestamptz - timestamptz '0001-02-29 10:00:00 BC' AS age FROM events;

UPDATE events SET day = spelling::date;

UPDATE events SET spelling = '0004-02-29 BC' WHERE id = 1;

REJECT SELECT date '0004-02-29 BC'
REJECT SELECT date '0002-02-29 BC'
REJECT SELECT date '0001-02-29'
