# R93: a few guarded subqueries exceeded the depth of a plan

**Found by** a lead of an independent model-run test of upgrades. It was a regression of [R27](R27-guard-of-subquery-fails.md)'s fix.

**How it showed.** A `SELECT` with 24 columns of the form `CASE WHEN ... THEN id IN (correlated subquery with a cast) END` got `54000`, so the upgrade would have failed such a stored view. Build 5d6bf181 accepts 40.

**Cause.** A guarded subquery took its bindings from the plan with all earlier subqueries joined, so their depths added up, and an `IN` is three subqueries.

**Fix.** It takes them from the earliest plan that has the same rows and the columns that it needs, and subqueries with one guard share its column. The plan before the semi joins, which unguarded subqueries use,
was rejected: it has rows that the query removes, and their errors would show. Both builds now accept 40 such columns and refuse 60.

**Cost.** A guard is computed twice.

**Stored views.** A view with 50 such `WHEN` conditions reported `0A000` after the upgrade. If the rebinding exceeds a limit, it is now repeated with the guards of 5d6bf181, only for subqueries that can fail on a value
of the outer query. Such a view can report an error that its `CASE` should hide, as it did before. `ViewUpgradeTest.keepsAViewThatTheNewGuardsWouldMakeTooDeep` covers it. A chain of subqueries that do fail
on outer values was deep in both builds; their limits were not compared.

**Not fixed for new statements.** The guard of a later `WHEN` reads the earlier conditions, so a chain of such subqueries still adds up: 24 fit, and 52 did in 5d6bf181.
A higher limit was not tried, because every later DDL statement plans all views on a session's small stack. `plansManyBranchesWhoseConditionsAreSubqueries` is expected to fail.

**Test.** `GuardedSubqueryDepthTest`.

**Check of the latest fix.** An independent model-run test on real clusters found that the repeated binding does not help a view whose plain inputs have become deeper ([R112](R112-guards-deepen-plain-views.md)).
