CREATE TABLE items (id bigint PRIMARY KEY, category text NOT NULL, name varchar(60), price numeric(12,2) NOT NULL DEFAULT 1,
  quantity integer, rating smallint, is_active boolean, weight double precision, exact numeric, code uuid, added_on date,
  added_at timestamp, seen_at timestamptz, shelf_life interval);
CREATE TABLE sales (item_id bigint, amount numeric(18,2), note text, sold_at timestamp)
  WITH (retention = '36500 days', retention_column = sold_at);
CREATE TABLE counters (name text PRIMARY KEY, value smallint);
CREATE TABLE mirrored (id integer PRIMARY KEY, amount numeric(12,2), label text);
CREATE TABLE streamed (id integer);
CREATE MATERIALIZED VIEW category_totals WITH (history_retention = '36500 days') AS SELECT category, sum(price) AS total, count(*) AS item_count FROM items GROUP BY category;
CREATE MATERIALIZED VIEW category_sales AS SELECT i.category, sum(s.amount) AS total FROM sales s JOIN items i ON i.id = s.item_id GROUP BY i.category;
CREATE MATERIALIZED VIEW extremes AS SELECT category, min(name) AS first_name, max(price) AS highest, avg(quantity) AS mean FROM items GROUP BY category;
CREATE MATERIALIZED VIEW top_items AS SELECT id, price FROM items ORDER BY price DESC, id LIMIT 5;
CREATE MATERIALIZED VIEW ranks AS SELECT id, rank() OVER (PARTITION BY category ORDER BY price) AS price_rank FROM items;
CREATE MATERIALIZED VIEW name_lists AS SELECT rating, string_agg(name, ',' ORDER BY id) AS names FROM items GROUP BY rating;
CREATE MATERIALIZED VIEW unsold AS SELECT id FROM items i WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.item_id = i.id);
CREATE MATERIALIZED VIEW recent_sales AS SELECT sold_at::date AS sold_on, count(DISTINCT item_id) AS item_count FROM sales WHERE sold_at > now() - interval '36000 days' GROUP BY 1;
CREATE MATERIALIZED VIEW seen_dates AS SELECT seen_at::date AS seen_on, count(*) AS item_count FROM items GROUP BY 1;
CREATE MATERIALIZED VIEW corrected_pattern AS SELECT category, count(*) AS item_count FROM items WHERE name NOT LIKE ALL (ARRAY['item number 1%', 'item number 2%']) GROUP BY category;
CREATE MATERIALIZED VIEW corrected_function AS SELECT regexp_replace(name || 'x', '(.*?)(\d+)(.*)', '\2') AS suffix, count(*) AS item_count FROM items GROUP BY 1;
CREATE VIEW active_items AS SELECT id, name FROM items WHERE is_active;
CREATE USER desk PASSWORD 'desk-password';
GRANT READ ON category_totals TO desk;
INSERT INTO items SELECT n, 'category number ' || n % 7, 'item number ' || n, n * 1.25, nullif(n % 11, 0), n % 5, n % 2 = 0, n / 8.0,
  n * 1e30, ('00000000-0000-0000-0000-' || lpad(n::text, 12, '0'))::uuid, date '2026-01-01' + n,
  timestamp '2026-01-01' + n * interval '1 hour', timestamptz '2026-01-01 00:00Z' + n * interval '1 hour', n * interval '1 day'
  FROM generate_series(1, 300) AS n;
INSERT INTO sales SELECT n % 250, n * 0.5, 'a note on sale ' || n, timestamp '2026-06-01' + n * interval '10 minutes'
  FROM generate_series(1, 3000) AS n;
INSERT INTO counters VALUES ('produced', 0);
