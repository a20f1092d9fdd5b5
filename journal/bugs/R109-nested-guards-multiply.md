# R109: a nested `CASE` multiplied its guarded subqueries

**Found by** a model-run test of the fix of [R106](R106-operands-guard-no-subquery.md).

**How it showed.** A `CASE` with 8 conditions that are correlated `IN` subqueries with a cast, inside another `CASE`, was bound for 20 s and then got `54000`.

**Cause.** The guard of each inner condition repeats the earlier ones. The outer guard gave each occurrence of a subquery a new variable, so their number grew exponentially.

**Fix.** `SubqueryGuard` replaces each variable once.

**Cost.** None.

**Test.** `GuardedSubqueryDepthTest.guardsEachSubqueryOfANestedCaseOnce`, which failed before.

**Check of the latest fix.** An independent model-run test on real clusters saw no slow binding in random nested guards or in disjunctions of 40 subqueries.
