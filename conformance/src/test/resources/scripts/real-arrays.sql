-- An array keeps its type, so a real compares with its elements as a double. An IN list takes the type real.
CREATE TABLE rates (id integer PRIMARY KEY, rate double precision);

INSERT INTO rates VALUES (1, 0.1), (2, 0.5), (3, 16777216), (4, NULL);

SELECT id, rate::real = ANY (ARRAY[0.1, 0.5]) AS is_member, rate::real > ALL (ARRAY[0.1, 0.05]) AS is_greater FROM rates;
SELECT id, rate::real = ANY (ARRAY[16777217, 1]) AS is_member, rate::real = ANY ('{0.1, 0.5}'::numeric[]) AS is_listed FROM rates;
SELECT id, rate::real IN (0.1, 0.5) AS is_member, rate::real = ANY ('{0.1, 0.5}') AS is_listed FROM rates;

DELETE FROM rates WHERE rate::real = ANY (ARRAY[0.1, 0.5]);
