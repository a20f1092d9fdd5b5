-- A constant in a window function's arguments stays a constant, even if a key of the window equals it.
CREATE TABLE readings (id integer PRIMARY KEY, total numeric(10,3));

INSERT INTO readings VALUES (1, 100.125), (2, 130.456), (3, 190.999);

SELECT id, lag(total) OVER (PARTITION BY 1::bigint ORDER BY id) AS previous FROM readings;
SELECT id, lead(total, 2) OVER (ORDER BY 2::bigint, id) AS later FROM readings;
SELECT id, nth_value(total, 1) OVER (PARTITION BY 1::bigint ORDER BY id) AS earliest FROM readings;
SELECT id, sum(round(total, 2)) OVER (PARTITION BY 2::integer ORDER BY id) AS rounded FROM readings;
SELECT id, lag(trunc(total, 1)) OVER (PARTITION BY 1::integer ORDER BY id) AS truncated FROM readings;
SELECT id, string_agg(id::text, '-') OVER (PARTITION BY '-'::text ORDER BY id) AS ids FROM readings;
SELECT id, sum(1) OVER (PARTITION BY 1::integer ORDER BY id) AS row_count FROM readings;

DELETE FROM readings WHERE id = 1;
