# R42: `CASE` and `FILTER` did not guard an uncorrelated subquery

**Found by** an independent model-run test of the fix of R27, on real clusters.

**How it showed.** `CASE WHEN NOT EXISTS (... credit_limit = 0) THEN (SELECT count(*) FROM accounts WHERE debt / credit_limit > 1) ELSE -1 END` reported a division by zero.

**Cause.** A guard restricts a subquery's bindings, and this one has none.

**Fix.** Partial: the errors of its `WHERE` and `HAVING` become its value, which the `CASE` hides. [R27](R27-guard-of-subquery-fails.md) has the options and what is
still open, which includes the subquery of an `IN` and an uncorrelated derived table within a correlated subquery.

**Test.** `NestedGuardTest.guardsTheConditionsOfAnUncorrelatedSubquery`.
