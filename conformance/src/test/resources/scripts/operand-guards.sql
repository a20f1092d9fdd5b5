-- An earlier operand of AND, OR or coalesce guards a subquery that can fail.
CREATE TABLE limits (id integer PRIMARY KEY, cap integer, fallback bigint, note text);
CREATE TABLE deals (id integer PRIMARY KEY, limit_id integer, amount integer, reference text);

INSERT INTO limits VALUES (1, 0, 7, '1'), (2, 10, NULL, '0'), (3, NULL, NULL, '2'), (4, 100, 1, NULL);
INSERT INTO deals VALUES (1, 1, 5, 'x'), (2, 2, 50, '2'), (3, 3, 5, NULL), (4, 4, 5, '1');

SELECT id FROM limits l WHERE cap = 0 OR EXISTS (SELECT FROM deals WHERE limit_id = l.id AND amount / cap > 0);
SELECT id FROM limits l WHERE cap <> 0 AND EXISTS (SELECT FROM deals WHERE limit_id = l.id AND amount / cap > 0);
SELECT id FROM limits l WHERE NOT (cap = 0 OR EXISTS (SELECT FROM deals WHERE limit_id = l.id AND amount / cap > 0));
SELECT id FROM limits l WHERE NOT (cap <> 0 AND EXISTS (SELECT FROM deals WHERE limit_id = l.id AND amount / cap > 0));
SELECT id, cap = 0 OR id IN (SELECT id FROM deals WHERE limit_id = l.id AND reference::integer > 0) AS result FROM limits l;
SELECT id, cap <> 0 AND id NOT IN (SELECT id FROM deals WHERE limit_id = l.id AND reference::integer > 0) AS result FROM limits l;
SELECT id, id > 3 OR (cap <> 0 AND (id = 0 OR (SELECT count(*) FROM deals WHERE amount / cap > 0) > 0)) AS result FROM limits;
SELECT id, coalesce(fallback, (SELECT count(*) FROM deals WHERE amount / cap > 0), 0) AS result FROM limits;
SELECT id, coalesce((SELECT max(amount) FROM deals WHERE limit_id = l.id AND reference = 'x'), (SELECT min(id) FROM deals WHERE limit_id = l.id AND reference::integer > 0)) AS result FROM limits l;
SELECT id, coalesce(id, (SELECT count(*) FROM deals WHERE reference::integer > 0)) AS result FROM limits;
SELECT id, EXISTS (SELECT FROM deals WHERE reference = 'x') OR id IN (SELECT id FROM deals WHERE reference::integer > 0) AS result FROM limits;
SELECT id, CASE WHEN cap = 0 OR EXISTS (SELECT FROM deals WHERE amount / cap > 0) THEN 1 END AS result FROM limits;
SELECT cap, coalesce(max(fallback), (SELECT count(*) FROM deals WHERE amount / cap > 0)) AS result FROM limits GROUP BY cap;
SELECT cap FROM limits GROUP BY cap HAVING cap = 0 OR EXISTS (SELECT FROM deals WHERE amount / cap > 0);
SELECT cap = 0 OR EXISTS (SELECT FROM deals WHERE amount / cap > 0) AS result, count(*) FROM limits GROUP BY cap = 0 OR EXISTS (SELECT FROM deals WHERE amount / cap > 0);
SELECT count(*) FILTER (WHERE cap <> 0 AND EXISTS (SELECT FROM deals WHERE amount / cap > 0)) FROM limits;
SELECT id, coalesce(max(fallback) OVER (PARTITION BY cap), (SELECT count(*) FROM deals WHERE amount / cap > 0)) AS result FROM limits;
SELECT l.id, d.id AS deal_id FROM limits l LEFT JOIN deals d ON d.limit_id = l.id AND (cap = 0 OR d.id IN (SELECT id FROM deals WHERE amount / cap > 0));
SELECT l.id, d.id AS deal_id FROM limits l LEFT JOIN deals d ON d.limit_id = l.id AND (cap = 0 OR EXISTS (SELECT FROM deals e WHERE e.amount * 2 < d.amount));
SELECT id, (SELECT count(*) FROM deals d WHERE cap = 0 OR EXISTS (SELECT FROM deals e WHERE e.id = d.id AND e.amount / cap > 0)) AS result FROM limits;

-- These need no guard, and must still be accepted.
SELECT l.id, d.id AS deal_id FROM limits l FULL JOIN deals d ON d.limit_id = l.id AND (cap = 0 OR EXISTS (SELECT FROM deals e WHERE e.amount * 2 < d.amount));
SELECT count(*) > 1 OR EXISTS (SELECT FROM deals WHERE amount * 2 > cap) AS result FROM limits GROUP BY cap, EXISTS (SELECT FROM deals WHERE amount * 2 > cap);
SELECT id FROM limits WHERE to_timestamp(cap) > now() OR EXISTS (SELECT FROM deals WHERE amount * 2 > cap);

ADVANCE 1

UPDATE limits SET cap = 1, fallback = NULL WHERE id = 1;
UPDATE deals SET reference = '1' WHERE id = 1;

UPDATE limits SET cap = 0, fallback = 3 WHERE id IN (2, 3);

DELETE FROM deals WHERE id < 3;
