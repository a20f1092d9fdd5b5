CREATE TABLE l (k integer, v integer); CREATE TABLE r (k integer, v integer);

-- A FULL JOIN of two global aggregates.
SELECT * FROM (SELECT count(*) AS n, sum(v) AS s FROM l) a FULL JOIN (SELECT count(*) AS n, max(v) AS m FROM r) b ON a.n = b.n;
SELECT * FROM (SELECT sum(v) AS s FROM l) a FULL JOIN (SELECT sum(v) AS t FROM r) b ON true;
-- A self FULL JOIN on NULL keys.
SELECT * FROM l a FULL JOIN l b ON a.k = b.k;
SELECT * FROM l a FULL JOIN l b USING (k);
SELECT * FROM l LEFT JOIN r ON l.k = r.k;
SELECT * FROM l RIGHT JOIN r USING (k);
SELECT * FROM l NATURAL FULL JOIN r;
SELECT * FROM l LEFT JOIN r ON l.v < r.v;
SELECT * FROM l LEFT JOIN (SELECT k, 1 AS one, coalesce(v, 0) AS w FROM r) s ON s.k = l.k;
SELECT * FROM l LEFT JOIN r ON false;
-- A cyclic join.
SELECT * FROM l a, l b, r c WHERE a.k = b.v AND b.k = c.v AND c.k = a.v;
-- A correlated EXISTS over a LEFT JOIN, with NULL correlation columns.
SELECT * FROM l LEFT JOIN r ON l.k = r.k WHERE EXISTS (SELECT 1 FROM l x WHERE x.v = r.v OR r.v IS NULL);
SELECT * FROM l WHERE EXISTS (SELECT 1 FROM r a LEFT JOIN r b ON b.k = l.k WHERE b.v IS NOT DISTINCT FROM l.v);
SELECT l.k, NOT EXISTS (SELECT 1 FROM l x WHERE x.k = r.k) FROM l LEFT JOIN r ON l.v = r.v;

-- Insert right, delete it, then insert left.
INSERT INTO r VALUES (1, 1);

DELETE FROM r;

INSERT INTO l VALUES (1, 1);

INSERT INTO l VALUES (NULL, NULL), (NULL, NULL), (2, NULL), (NULL, 1);

INSERT INTO r VALUES (1, 1), (1, 1), (NULL, 2), (2, NULL), (3, 3);

UPDATE r SET k = NULL WHERE k = 1; UPDATE l SET k = 3 WHERE v = 1;

DELETE FROM l;

TRUNCATE r;
