# R115: `HAVING` does not recognize a group key that is a `NOT IN` or `ALL` subquery

**Found by** an independent model-run test of the fix of [R111](bug-R111-guard-hides-group-key.md), which compared random queries on a real cluster with PostgreSQL.

**How it shows.** `GROUP BY a NOT IN (SELECT x FROM u) HAVING a NOT IN (SELECT x FROM u)` gets `42803`, where PostgreSQL 15 and 18 return rows. With `ROLLUP (a NOT IN (...), a)`, the condition is
evaluated from the subtotal's NULL `a`, so that row is omitted. PostgreSQL 18 returns it; PostgreSQL 15 omits it too. With `IN`, both queries have the rows of PostgreSQL 18. Build 5d6bf181 behaves the same.

**Cause.** `RowSource.filter` keeps a predicate intact only if it contains a key that is an `AND` or `OR`. This key is the negation of one, so `TwoValuedLogic.simplify` rewrites it before it is compared with the keys.

**Not fixed.** No fix has been attempted. That check could cover every computed key.

**Tests.** Both tests of `NegatedGroupKeyTest` are expected failures.
