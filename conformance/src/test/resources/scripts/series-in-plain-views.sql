ZONE Europe/Rome

CREATE VIEW hours AS SELECT g FROM generate_series(date '2024-10-27', date '2024-10-28', interval '6 hours') g;
CREATE VIEW days AS SELECT g FROM generate_series(timestamptz '2024-10-26 12:00', '2024-10-29', interval '1 day') g;
CREATE VIEW instants AS SELECT g FROM generate_series(timestamptz '2024-10-27', '2024-10-28', interval '6 hours') g;

ZONE Asia/Tokyo

-- In this zone both series would have other rows.
REFUSE SELECT g FROM hours WHERE g = '2024-10-27'
REFUSE SELECT count(*) FROM days

SELECT extract(epoch FROM g) FROM instants;

ZONE Europe/Paris

SELECT extract(epoch FROM g) FROM hours;
SELECT extract(epoch FROM g) FROM days;

ZONE Europe/Rome
