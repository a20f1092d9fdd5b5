# R116: a `HAVING` that repeats a logical group key does not guard its subqueries

**Found by** an independent model-run test of the fix of [R115](R115-having-repeats-negated-group-key.md).

**How it shows.** `GROUP BY a, NOT f HAVING NOT f AND EXISTS (SELECT FROM u WHERE x < 6 / a)` gets `22012` for a group that `NOT f` rejects. PostgreSQL and build 5d6bf181 return rows,
and a materialized view of that build is in error after the upgrade. Keys with `IS NOT NULL`, `NOT IN (0, 2)` or `OR` also cause the error. With `GROUP BY a, f`, the rows are correct.

**Cause.** With a logical key, `RowSource.filter` did not apply the conjuncts without subqueries first, so a correlated subquery was evaluated for every group.
The fix of R115 extended that case from keys that are an `AND` or `OR` to negations.

**Fix.** `filter` splits the conjuncts without descending into keys, and applies those without subqueries first.

**Test.** `HavingGuardTest.guardsTheSubqueryWithANegatedKey`.

**Check.** In an independent model-run test on running clusters, the original case and 60 views stored by build 5d6bf181 passed, and about 3,000 queries compared with PostgreSQL 18 found R117 and R118.
