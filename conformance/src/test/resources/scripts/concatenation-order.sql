-- The concatenations of a group share one order of its rows. Each query has the same result for every such order.
CREATE TABLE people (team integer, name text, amount integer);
CREATE VIEW parts (part) AS VALUES ('z'), ('a'), ('m');
CREATE VIEW days AS SELECT day FROM generate_series(timestamptz '2027-01-08', '2027-01-11', '1 day') day;

SELECT team, split_part(string_agg(amount::text, ','), ',', (strpos(string_agg(name, ','), 'a') + 1) / 2) FROM people WHERE team = 1 GROUP BY team;
SELECT split_part(string_agg(amount::text, ',' ORDER BY team), ',', (strpos(string_agg(name, ',' ORDER BY team), 'a') + 1) / 2) FROM people;
SELECT split_part(string_agg(amount::text, ',') FILTER (WHERE amount > 0), ',', (strpos(string_agg(name, ','), 'a') + 1) / 2) FROM people;
SELECT length(names) FROM (SELECT string_agg(name, ',') AS names, string_agg((1 / (amount - 100))::text, ',') FROM people) s;
SELECT string_agg(n::text, ',') FROM generate_series(8, 12) n;
SELECT string_agg(n::text, ',') FROM (SELECT n FROM generate_series(3, 1, -1) n WHERE n > 1) s;
SELECT name, (SELECT string_agg(part, '/') FROM (VALUES ('z'), (name), ('m')) v (part)) FROM people;
WITH v (part) AS (VALUES ('z'), ('a'), ('m')), w AS (SELECT upper(part) AS part FROM v WHERE part > 'a') SELECT string_agg(part, ','), (SELECT string_agg(part, ',') FROM v) FROM w;
WITH s AS (SELECT n FROM generate_series(12, 8, -1) n) SELECT n % 2, string_agg(n::text, ',') FROM s GROUP BY 1;
SELECT name, (WITH v (part) AS (VALUES ('z'), (name), ('m')) SELECT string_agg(part, '/') FROM v) FROM people;
SELECT name, (SELECT string_agg(part, ',') FROM parts WHERE part <> name) FROM people;
WITH v (part) AS (VALUES ('z'), ((SELECT min(name) FROM people)), ('m'), (CASE WHEN EXISTS (TABLE people) THEN 'b' END)) SELECT string_agg(part, ',') FROM v;
SELECT string_agg(to_char(day, 'Dy'), ',') FROM days;

INSERT INTO people VALUES (1, 'a', 900), (1, 'b', 100), (1, 'c', 500);

INSERT INTO people VALUES (2, 'd', 50); DELETE FROM people WHERE team = 2;
