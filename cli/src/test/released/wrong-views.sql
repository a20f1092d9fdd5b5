CREATE TABLE trades (id integer PRIMARY KEY, currency text, day integer, amount numeric(12,2));
CREATE TABLE rates (currency text, valid_from integer, rate numeric(8,4));
CREATE TABLE contacts (id integer PRIMARY KEY, customer integer, currency text, day integer);
CREATE TABLE deposits (id integer, days integer);
INSERT INTO trades VALUES (1, 'USD', 10, 50), (2, 'GBP', 20, 50);
INSERT INTO rates VALUES ('USD', 5, 2), ('USD', 3, 3);
INSERT INTO contacts VALUES (1, 1, 'GBP', 20), (2, 1, 'USD', 10);
INSERT INTO deposits SELECT id, id % 1000 FROM generate_series(1, 20000) id;

CREATE MATERIALIZED VIEW converted AS SELECT t.id, max(coalesce(r.valid_from, 0))
  FROM trades t JOIN rates r ON r.currency = t.currency AND coalesce(r.valid_from, 0) <= t.day GROUP BY t.id;
CREATE MATERIALIZED VIEW converted_count AS SELECT count(*) FROM converted;
CREATE MATERIALIZED VIEW reachable AS SELECT t.id
  FROM trades t LEFT JOIN (SELECT DISTINCT ON (customer) * FROM contacts ORDER BY customer) c ON c.currency = t.currency OR c.day = t.day;
CREATE MATERIALIZED VIEW fees AS WITH RECURSIVE r (fee) AS (SELECT unnest(ARRAY[10.00, 2.50]) UNION SELECT fee FROM r) TABLE r;
CREATE MATERIALIZED VIEW paired AS SELECT string_agg(id::text, ',') AS ids, string_agg(currency, ',') AS currencies FROM trades;

CREATE MATERIALIZED VIEW trade_count AS SELECT count(*) FROM trades;
CREATE MATERIALIZED VIEW largest_trades AS SELECT currency, max(amount), string_agg(currency, ',') FROM trades GROUP BY currency;
CREATE MATERIALIZED VIEW latest_rates AS SELECT DISTINCT ON (t.id) t.id, r.rate
  FROM trades t JOIN rates r ON r.currency = t.currency AND r.valid_from <= t.day ORDER BY t.id, r.valid_from DESC;
