-- A factor that fails for a dimension row is an error only if a fact of that row satisfies the sum's condition.
CREATE TABLE funds (fund_id integer PRIMARY KEY, region text NOT NULL, unit_count integer NOT NULL);
CREATE TABLE trades (trade_id integer PRIMARY KEY, fund_id integer NOT NULL, kind text NOT NULL, amount numeric(12, 2) NOT NULL);

SELECT region, sum(CASE WHEN kind = 'buy' THEN amount * (100 / unit_count) ELSE 0 END) AS total FROM trades JOIN funds USING (fund_id) GROUP BY region;
SELECT region, sum(amount * (100 / unit_count)) FILTER (WHERE kind = 'buy') AS total FROM trades JOIN funds USING (fund_id) GROUP BY region;
SELECT region, sum(amount) FILTER (WHERE kind = 'buy') AS bought, sum(amount * (100 / unit_count)) FILTER (WHERE kind = 'buy') AS total FROM trades JOIN funds USING (fund_id) GROUP BY region;

INSERT INTO funds VALUES (1, 'north', 4), (2, 'north', 0);
INSERT INTO trades VALUES (1, 1, 'buy', 10), (2, 2, 'fee', 3), (3, 1, 'fee', 1);

INSERT INTO trades VALUES (4, 2, 'buy', 5);

DELETE FROM trades WHERE trade_id = 4;

UPDATE funds SET unit_count = 5 WHERE fund_id = 2;
