-- An aggregate belongs to the query of the columns that it names, even if a constant condition removes them.
CREATE TABLE items (id integer PRIMARY KEY, amount integer);

INSERT INTO items VALUES (1, 10), (2, 20), (3, 30);

SELECT (SELECT sum(CASE WHEN true THEN 1 ELSE amount END)) AS total FROM items;
SELECT (SELECT count(*) FILTER (WHERE coalesce(true, amount > 0))) AS total FROM items;
SELECT id, (SELECT sum(CASE WHEN true THEN a.amount ELSE b.amount END) FROM items b) AS total FROM items a;
SELECT sum((SELECT max(b.id) FROM items b)) AS total FROM items;

DELETE FROM items WHERE id = 1;
