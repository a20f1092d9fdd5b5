CREATE TABLE payments (id integer PRIMARY KEY, branch integer, desk integer, amount numeric(12,2), cap integer, booked_at timestamptz);
INSERT INTO payments VALUES (1, 7, 1, 1000, NULL, '2026-02-28 12:00+00'), (2, 1, 7, 10.40, NULL, '2026-03-28 18:00+00'),
  (3, 7, 2, 20.25, NULL, '2026-03-29 09:00+00'), (4, 1, 2, 40, 50, '2026-04-02 09:00+00'), (5, 1, 7, 5, NULL, '2026-04-01 23:30+00');
CREATE TABLE accounts (id integer PRIMARY KEY, balance numeric(6,2) NOT NULL);
INSERT INTO accounts SELECT id, CASE WHEN id = 50 THEN 9000 ELSE 1 END FROM generate_series(1, 100) id;
CREATE TABLE stores (store integer PRIMARY KEY, name text);
CREATE TABLE sales (store integer, day integer, revenue bigint, cost bigint, tax bigint);
INSERT INTO stores VALUES (1, 'north');
INSERT INTO sales VALUES (1, 1, 100, 60, 19);

CREATE MATERIALIZED VIEW branch_totals AS SELECT branch, sum(amount) FROM payments GROUP BY branch;
CREATE MATERIALIZED VIEW first_desk AS SELECT id, branch FROM payments WHERE desk = 1;
CREATE MATERIALIZED VIEW colliding AS SELECT id FROM payments WHERE branch = 7 AND desk = 2;
CREATE MATERIALIZED VIEW colliding_count AS SELECT count(*) FROM colliding;
CREATE MATERIALIZED VIEW rank_bound AS SELECT count(id) FROM (SELECT id, rank() OVER (ORDER BY amount DESC) AS r
  FROM (SELECT id, amount FROM payments ORDER BY cap NULLS FIRST LIMIT 1) tied) ranked WHERE r = 1;
CREATE MATERIALIZED VIEW calendar_frame AS
  SELECT id, sum(amount) OVER (ORDER BY booked_at RANGE interval '1 month' PRECEDING) FROM payments;
CREATE MATERIALIZED VIEW ambiguous_key AS SELECT mod(desk, 2), count(*) FROM payments GROUP BY GROUPING SETS ((desk), (desk % 2));

SET TIME ZONE 'Europe/Rome';
CREATE MATERIALIZED VIEW zoned AS SELECT booked_at::date AS day, count(*) FROM payments WHERE id > 3 GROUP BY 1;
CREATE MATERIALIZED VIEW zoned_constant AS SELECT id FROM payments WHERE booked_at >= '2026-04-02';
CREATE MATERIALIZED VIEW zoned_capped AS
  SELECT date_trunc('month', booked_at)::date AS month, sum(least(amount, cap)) FROM payments GROUP BY 1;
