# R115: `HAVING` does not recognize a group key that is a `NOT IN` or `ALL` subquery

**Found by** an independent model-run test of the fix of [R111](R111-guard-hides-group-key.md), which compared random queries on a real cluster with PostgreSQL.

**How it shows.** `GROUP BY a NOT IN (SELECT x FROM u) HAVING a NOT IN (SELECT x FROM u)` gets `42803`, where PostgreSQL 15 and 18 return rows. With `ROLLUP (a NOT IN (...), a)`, the condition is
evaluated from the subtotal's NULL `a`, so that row is omitted. PostgreSQL 18 returns it; PostgreSQL 15 omits it too. With `IN`, both queries have the rows of PostgreSQL 18. Build 5d6bf181 behaves the same.

**Cause.** `RowSource.filter` kept a predicate intact only if it contained a key that is an `AND` or `OR`. This key is the negation of one, so `TwoValuedLogic.simplify` rewrote it before it was compared with the keys.

**Fix.** `TwoValuedLogic.simplify` keeps a negation that is a group key whole. A first fix, which skipped the simplification, caused R116.

**Tests.** `NegatedGroupKeyTest`.

**Check.** An independent model-run test compared 979 grouped queries, and 60 materialized views after an upgrade from build 5d6bf181, with PostgreSQL 18: it saw no wrong rows, but found the regression [R116](R116-logical-group-key-disables-having-guard.md).
