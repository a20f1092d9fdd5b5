CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL DEFAULT 0, "Name" varchar(20) DEFAULT 'it''s',
    opened timestamptz DEFAULT now(), due date DEFAULT current_date + 1);
CREATE TABLE "order" (line int, code text, reference uuid, PRIMARY KEY (code, line));
INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30);
CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts;
CREATE VIEW large (account_id) AS WITH accounts AS (SELECT * FROM accounts WHERE balance > 10) SELECT id FROM accounts;
-- The order of these names is the reverse of their dependencies.
CREATE MATERIALIZED VIEW level_3 AS SELECT * FROM total, large;
CREATE MATERIALIZED VIEW level_2 AS TABLE level_3;
CREATE MATERIALIZED VIEW level_1 AS SELECT * FROM public.level_2;
