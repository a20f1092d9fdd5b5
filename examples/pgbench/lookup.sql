\set a random(1, 100000)
SELECT balance FROM accounts WHERE account_id = :a;
