-- The tables and views for transfer.sql and lookup.sql.
CREATE TABLE accounts (account_id bigint PRIMARY KEY, branch_id integer, balance numeric(18,2) NOT NULL);
CREATE TABLE postings (
    transaction_id bigint NOT NULL, account_id bigint NOT NULL, amount numeric(18,2) NOT NULL, channel text NOT NULL,
    booked_at timestamp NOT NULL);
CREATE MATERIALIZED VIEW branch_balance AS SELECT branch_id, sum(balance) AS total FROM accounts GROUP BY branch_id;
CREATE MATERIALIZED VIEW flow AS SELECT channel, sum(amount) FROM postings GROUP BY channel;
CREATE MATERIALIZED VIEW account_balance AS SELECT account_id, balance FROM accounts;
