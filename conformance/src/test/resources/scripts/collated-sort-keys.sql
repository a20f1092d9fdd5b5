-- A name with COLLATE is an expression, so it means an input column even if an output column has that name.
CREATE TABLE fruits (id integer PRIMARY KEY, name text);

INSERT INTO fruits VALUES (1, 'apple'), (2, 'Mango'), (3, 'APPLE'), (4, 'banana');

SELECT upper(name) AS name FROM fruits WHERE id <> 3 ORDER BY name COLLATE "C" LIMIT 1;
SELECT upper(name) AS name FROM fruits ORDER BY (name) COLLATE "C" DESC LIMIT 1;
SELECT DISTINCT ON (name COLLATE "C") upper(name) AS name FROM fruits;
SELECT name COLLATE "C", count(*) FROM fruits GROUP BY name COLLATE "C" ORDER BY name COLLATE "C" LIMIT 2;

DELETE FROM fruits WHERE id = 4;
