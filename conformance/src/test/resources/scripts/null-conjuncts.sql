-- A NULL conjunct guards a later one in queries and writes, as it does in views.
CREATE TABLE facts (id integer PRIMARY KEY, kind text, value text);
CREATE TABLE notes (kind text, value text);

INSERT INTO facts VALUES (1, NULL, 'abc'), (2, 'num', '7'), (3, 'num', '2'), (4, 'text', 'x');
INSERT INTO notes VALUES (NULL, 'abc'), ('num', '7'), ('num', '2');

SELECT * FROM facts WHERE kind = 'num' AND value::integer > 5;
SELECT count(*) FROM notes WHERE kind = 'num' AND value::integer > 5;
SELECT * FROM facts WHERE id = 1 AND kind = 'num' AND value::integer > 5;
SELECT * FROM facts;
SELECT * FROM notes;

UPDATE facts SET value = '8' WHERE kind = 'num' AND value::integer > 5;

UPDATE facts SET value = '9' WHERE id IN (1, 2) AND kind = 'num' AND value::integer > 5;

INSERT INTO facts VALUES (1, 'a', 'b'), (2, 'a', 'b') ON CONFLICT (id) DO UPDATE SET value = '10' WHERE facts.kind = 'num' AND facts.value::integer > 5;

DELETE FROM notes WHERE kind = 'num' AND value::integer > 5;

DELETE FROM facts WHERE id IN (1, 2) AND kind = 'num' AND value::integer > 5;

-- A negated disjunction is a conjunction.
INSERT INTO facts VALUES (5, 'num', '7');

SELECT * FROM facts WHERE NOT (kind <> 'num' OR value::integer <= 5);
SELECT * FROM facts WHERE id > 0 AND NOT (id > 9 OR NOT (kind = 'num' AND value::integer > 5));
SELECT * FROM facts WHERE NOT (kind <> 'num' OR now() - interval '1 day' < date '2000-01-01' + id OR value::integer <= 5);
SELECT * FROM facts a JOIN facts b ON a.id = b.id AND NOT (a.kind <> 'num' OR b.value::integer <= 5);
SELECT * FROM facts a LEFT JOIN facts b ON a.id = b.id AND NOT (b.kind <> 'num' OR b.value::integer <= 5);

UPDATE facts SET value = '8' WHERE NOT (kind <> 'num' OR value::integer <= 5);

DELETE FROM facts WHERE NOT (kind <> 'num' OR value::integer <= 5);
