-- A cast of an array constructor converts each element.
CREATE TABLE invoices (id integer PRIMARY KEY, due date, code text);

INSERT INTO invoices VALUES (1, '2024-01-01', 'ab'), (2, '2024-01-02', 'abc'), (3, NULL, '3');

SELECT * FROM invoices WHERE due = ANY (ARRAY['2024-01-01', '2024-01-03']::date[]);
SELECT id, due <> ALL (ARRAY['2024-01-01', NULL]::date[]) FROM invoices;
SELECT id, id = ANY (ARRAY[0.6, '3', true]::integer[]) FROM invoices;
SELECT id, code = ANY (ARRAY['abc', id]::varchar(2)[]) FROM invoices;

DELETE FROM invoices WHERE id = ANY (ARRAY['1', '2']::bigint[]);
