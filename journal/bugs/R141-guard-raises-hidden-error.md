# R141: a guard made a reached subquery raise an error that its own condition hides

**Found by** an independent model-run test that compared random guarded subqueries with PostgreSQL 18 and build 2bbc5462, before a release had the bug.

**How it showed.** With `w` as `SELECT * FROM t WHERE id / divisor > 0`, the subquery `t FULL JOIN w ... WHERE w.divisor = 1` had rows by itself, and got `22012` inside a `CASE`.

**Cause.** The planner evaluates a subplan with state once if it is read twice, as by a `FULL JOIN`, and its readers' conditions then hide none of its errors. The semi join of `FailingRows` gave `w` state.

**Fix.** `Barriers` counts that semi join as stateless.

**Test.** `NestedGuardTest.letsAConditionOfAReachedSubqueryHideTheErrorOfASharedInput`.
