CREATE TABLE accounts (id integer PRIMARY KEY, code text NOT NULL, balance numeric(12,2));
CREATE TABLE postings (account_id integer, memo text, amount numeric(12,2));
INSERT INTO accounts VALUES (1, 'a', 10), (2, 'b', 20), (3, 'c', NULL);
INSERT INTO postings VALUES (1, 'rent', 5), (1, 'rent', 5), (2, NULL, 7);
CREATE VIEW positive AS SELECT id, balance FROM accounts WHERE balance > 0;

SELECT count(*), sum(balance) FROM accounts;
SELECT id, sum(amount) FROM positive JOIN postings ON id = account_id GROUP BY id;

-- Writes before and after the new columns, in one transaction.
INSERT INTO accounts VALUES (1, 'x', 1), (4, 'd', 40) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance;
ALTER TABLE accounts ADD COLUMN region text NOT NULL DEFAULT 'southern Europe', ADD credit numeric(6,2);
ALTER TABLE accounts ADD COLUMN IF NOT EXISTS region integer;
UPDATE accounts SET credit = balance * 2 WHERE region = 'southern Europe' AND id > 1;
INSERT INTO accounts VALUES (5, 'e', 50, 'northern Europe', 1);
ALTER TABLE postings ADD fee integer DEFAULT 3;
INSERT INTO postings VALUES (4, 'fee', 1, 9);

SELECT id, region, credit FROM accounts;
SELECT region, sum(amount * fee), max(credit) FROM postings JOIN accounts ON id = account_id GROUP BY region;

UPDATE accounts SET credit = credit + 1 WHERE id IN (1, 2, 5);
UPDATE accounts SET region = DEFAULT WHERE id = 5;
DELETE FROM accounts WHERE id = 4;
INSERT INTO accounts (id, code) VALUES (4, 'again');
UPDATE postings SET fee = fee + 1 WHERE account_id = 2;

ALTER TABLE accounts DROP COLUMN code, DROP IF EXISTS absent, ADD code integer DEFAULT 7;
ALTER TABLE postings DROP memo;
INSERT INTO accounts VALUES (6, 60, 'west', 6, 6);
INSERT INTO postings VALUES (6, 2, 2);

SELECT * FROM accounts;
SELECT * FROM postings AS p (a, b) NATURAL JOIN accounts AS q (a);

CREATE TABLE closing (zone) AS SELECT region, sum(balance) AS total, 'text' AS label FROM accounts GROUP BY region ORDER BY count(*);
CREATE TABLE IF NOT EXISTS closing AS SELECT 1;
CREATE TABLE empty_copy AS TABLE accounts WITH NO DATA;
ALTER TABLE empty_copy ADD required integer NOT NULL;
INSERT INTO closing VALUES ('exact', 0.125);

INSERT INTO postings (amount, account_id) SELECT total / 3, '6' FROM closing;
INSERT INTO accounts (id, balance) SELECT id + 3, balance FROM accounts ORDER BY id DESC LIMIT 4
ON CONFLICT (id) DO UPDATE SET credit = excluded.code;
INSERT INTO empty_copy (required) SELECT 1 UNION SELECT 2;
ALTER TABLE closing RENAME TO closed;
ALTER TABLE closed RENAME zone TO area;

SELECT area, label FROM closed;
SELECT * FROM empty_copy;

REJECT ALTER TABLE accounts ADD required integer NOT NULL
REJECT ALTER TABLE accounts ADD region text
REJECT ALTER TABLE accounts ADD small numeric(2,1) DEFAULT 100
REJECT ALTER TABLE accounts DROP absent
REJECT ALTER TABLE accounts DROP balance
REJECT ALTER TABLE accounts RENAME credit TO region
REJECT ALTER TABLE accounts RENAME TO postings
REJECT ALTER TABLE positive ADD other integer
REJECT ALTER MATERIALIZED VIEW positive RENAME TO other
REJECT ALTER TABLE closing DROP total
REJECT SELECT memo FROM postings
REJECT CREATE TABLE closed AS SELECT 1
REJECT CREATE TABLE twice AS SELECT id, id FROM accounts
REJECT CREATE TABLE failing AS SELECT 1 / (id - 2) FROM accounts
REJECT SELECT * FROM failing
REJECT INSERT INTO accounts SELECT id + 1 FROM accounts
REJECT INSERT INTO accounts (id, region) SELECT id + 100, NULL FROM accounts
REJECT INSERT INTO accounts (id, credit) SELECT id + 100, balance * 1000 FROM accounts
REJECT INSERT INTO accounts (id) SELECT region FROM accounts

CREATE VIEW labels AS SELECT label FROM closed;
CREATE VIEW areas AS SELECT area FROM closed;
ALTER TABLE closed DROP total CASCADE, ADD total integer;
ALTER VIEW labels RENAME COLUMN label TO title;
ALTER TABLE labels RENAME TO titles;

SELECT title, area FROM titles, areas;

DELETE FROM accounts WHERE code = 7 AND id < 3;

-- A row that precedes a column of a new table has its initial value, not its last default.
CREATE TABLE history (rank integer, script text);
INSERT INTO history VALUES (1, 'baseline'), (2, 'second');
ALTER TABLE history ADD CONSTRAINT history_pk PRIMARY KEY (rank);
ALTER TABLE history ADD cost numeric(6,2) DEFAULT 1.5;
ALTER TABLE history ALTER cost SET DEFAULT 2;

SELECT count(script) FROM history;

ALTER TABLE history ALTER cost TYPE numeric(12,4), ALTER rank TYPE text USING 'v' || rank, ADD success boolean DEFAULT true;
INSERT INTO history (rank, script) VALUES ('v3', 'third');

SELECT * FROM history;

REJECT ALTER TABLE postings ADD PRIMARY KEY (account_id)
REJECT CREATE TABLE repeated (id integer); INSERT INTO repeated VALUES (1), (1); ALTER TABLE repeated ADD PRIMARY KEY (id)
REJECT CREATE TABLE nulls (id integer); INSERT INTO nulls VALUES (NULL); ALTER TABLE nulls ADD PRIMARY KEY (id)
REJECT ALTER TABLE history ALTER rank DROP NOT NULL
REJECT ALTER TABLE closed ALTER total SET NOT NULL
REJECT CREATE OR REPLACE VIEW areas AS SELECT 1 AS area
