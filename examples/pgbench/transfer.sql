\set a random(1, 100000)
\set b random(1, 100000)
\set amount random(1, 5000)
BEGIN;
UPDATE accounts SET balance = balance - :amount WHERE account_id = :a;
UPDATE accounts SET balance = balance + :amount WHERE account_id = :b;
INSERT INTO postings VALUES (1, :a, 0 - :amount, 'wire', now()), (1, :b, :amount, 'wire', now());
END;
