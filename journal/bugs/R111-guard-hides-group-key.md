# R111: a group key that contains a subquery is refused below a `CASE`

**Found by** an independent model-run test of the SQL fixes, on real clusters.

**How it shows.** With `k` standing for `a > (SELECT min(x) FROM u WHERE y * 2 > 0)`, `SELECT CASE WHEN count(*) > 0 THEN k END FROM t GROUP BY k` gets `42803`. So does
`CASE WHEN grouping(k) = 1 THEN -1 ELSE k END` for a `coalesce` with a correlated subquery. PostgreSQL 15 and 18 and build 5d6bf181 return rows. After the upgrade, such a view reports `0A000`.

If the key's columns are keys too, the statement is accepted, but evaluates the expression again, also below `coalesce`, `AND` and `OR`. A grouping set that omits the key then has a value, as in
PostgreSQL 15, where PostgreSQL 18 and build 5d6bf181 have NULL.

**Cause.** `SubqueryGuard` replaces the subquery's variable, so `RowSource.lower` no longer finds the expression among the keys. Only a key that is the subquery itself is recognized.
Build 5d6bf181 guarded only subqueries that can fail on a value of the outer query.

**Fix.** `QueryLevel` records what each guard replaces, and `RowSource` compares an expression with the group keys after removing the guards of both.

**Tests.** `GuardedSubqueryDepthTest.readsAGroupKeyThatContainsAGuardedSubquery`, which failed before, and `readsNullFromAnOmittedKeyThatContainsAGuardedSubquery`. The view survives a real upgrade from 5d6bf181.

Of 144 directed queries on a real cluster, 136 have the rows of PostgreSQL 18. In the other 8, a `ROLLUP` key is nothing but an uncorrelated subquery. Lockstep, like build 5d6bf181, reads NULL wherever that key is omitted,
with or without a guard. PostgreSQL does so only for the first output column that is exactly the key: `SELECT k, k` has one NULL and one value.

**Check.** An independent model-run test compared 3,631 random grouped queries on a real cluster with PostgreSQL 18 and found no regression from 5d6bf181, but the older [R115](R115-having-repeats-negated-group-key.md).
