-- Time starts at 2024-06-01 12:00:00 UTC.
CREATE TABLE loans (id integer PRIMARY KEY, due date, ends timestamptz, amount integer);

SELECT id FROM loans WHERE ends IS NULL OR ends > now();
SELECT id FROM loans WHERE now() NOT BETWEEN due AND ends AND amount > 1;
SELECT id, due <> date(now()), CASE WHEN due < date(now()) THEN 'overdue' WHEN due - date(now()) <= 30 THEN 'soon' ELSE 'later' END FROM loans;
SELECT sum(amount) FILTER (WHERE now() - ends > interval '1 month'), count(*) FILTER (WHERE date(now()) - due = amount) FROM loans;
SELECT ends < now(), count(*) FROM loans GROUP BY 1;
SELECT id FROM loans WHERE ends - now() < amount * interval '1 day';
SELECT id FROM loans ORDER BY ends > now(), id LIMIT 7;
SELECT id, sum(amount) OVER (PARTITION BY due > now() ORDER BY id) FROM loans;
SELECT a.id, b.id FROM loans a JOIN loans b ON b.id = a.id + 9 AND (a.ends > now() OR b.due < now());
SELECT a.id, b.id FROM loans a LEFT JOIN loans b ON b.id = a.id + 1 AND (b.ends IS NULL OR b.ends > now());
SELECT id FROM loans WHERE due >= date(now()) - interval '1 month';
SELECT id FROM loans WHERE due > date(now()) - interval '5 months';
SELECT id FROM loans WHERE ends <= date(now()) + interval '1 month';
SELECT id FROM loans WHERE due = date(now()) + interval '1 month';
SELECT id FROM loans WHERE ends < date_trunc('month', now()) - interval '1 month';

INSERT INTO loans SELECT g, nullif(date '2024-02-20' + g, '2024-03-10'), CASE WHEN g % 9 > 0 THEN timestamptz '2024-05-20' + g * interval '12 hours' END, g % 40
    FROM generate_series(1, 220) g;

-- To 30 June, 1 July, 30 July, 31 July, 1 August and 31 August.
ADVANCE 2505600000

ADVANCE 86400000

UPDATE loans SET ends = NULL, due = due + 1 WHERE id % 13 = 0;

ADVANCE 2505600000

ADVANCE 86400000

ADVANCE 86400000

ADVANCE 2592000000

-- A distance beyond the range of dates.
CREATE TABLE terms (d date, n integer);

SELECT n FROM terms WHERE date(now()) - d <= n;

INSERT INTO terms VALUES ('2024-01-01', 2147483647), ('2024-01-01', -2147483648);
