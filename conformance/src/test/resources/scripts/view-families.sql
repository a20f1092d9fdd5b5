CREATE TABLE t (id integer PRIMARY KEY, a integer, b integer, big bigint, whole numeric(20,0), cents numeric(8,2), code varchar(3), amount integer);
INSERT INTO t VALUES (1, 7, 1, 1, 1, 1, 'x', 10), (2, 1, 7, 2, 2, 2, 'y', 20), (3, 7, 2, 2, 18446744073709551618, 2.5, 'x', 40),
  (4, 2, 2, -8446744073709551616, 2, 1, 'y', 80);

-- One view's last outputs are the other's first equality columns, in both orders of creation.
SELECT id, a FROM t WHERE b = 1;
SELECT id FROM t WHERE a = 7 AND b = 2;
SELECT id, a FROM t WHERE b = 7;
SELECT amount FROM t WHERE a = 7 AND code = 'x';
SELECT amount, a FROM t WHERE code = 'y';
-- Equal constants of different types.
SELECT b, sum(amount) FROM t WHERE a = 7 GROUP BY b;
SELECT b, sum(amount) FROM t WHERE a = 7::numeric GROUP BY b;
SELECT b, sum(amount) FROM t WHERE a = extract(day FROM date '2026-06-07') GROUP BY b;
SELECT b, sum(amount) FROM t WHERE a = 7::bigint GROUP BY b;
SELECT b, sum(amount) FROM t WHERE a = 2 GROUP BY b;
SELECT id FROM t WHERE whole = 2;
SELECT id FROM t WHERE whole = 2::bigint;
SELECT id FROM t WHERE whole = 2::numeric(4,0);
SELECT id FROM t WHERE whole = 18446744073709551618;
SELECT id FROM t WHERE cents = 1;
SELECT id FROM t WHERE cents = 1.0;
SELECT id FROM t WHERE cents = 2.5;
SELECT id FROM t WHERE cents = 2.501;
SELECT id FROM t WHERE code = 'x';
SELECT id FROM t WHERE code = 'x'::text;
SELECT id FROM t WHERE code = 'x    ';
-- Constants that the column cannot hold.
SELECT id FROM t WHERE big = 1;
SELECT id FROM t WHERE big = 18446744073709551618;
SELECT id FROM t WHERE big = 10000000000000000000;
SELECT amount FROM t WHERE id = 1;
SELECT amount FROM t WHERE id = 4294967298;
SELECT amount FROM t WHERE id = 18446744073709551618;

INSERT INTO t VALUES (5, 7, 7, 2, 2, 1, 'x', 160), (6, 7, 2, 1, 1, 2.5, 'y', 320);

DELETE FROM t WHERE id < 3;
