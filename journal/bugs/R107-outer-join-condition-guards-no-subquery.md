# R107: a `CASE` in an outer join guards no subquery over both sides

**Found by** an independent model-run test on real clusters.

**How it showed.** `l LEFT JOIN d ON CASE WHEN l.cap <> 0 THEN d.id IN (SELECT ... WHERE amount / l.cap > 0.5) END` reports `22012`. Build 5d6bf181 returned rows.

**Cause.** The subquery joins the nullable side, where the guard restricts only that side's columns.

**Fix.** `RowSource.joinGuarded` reads the other side's columns through aliases, as for an enclosing query, so the guard restricts them too. The upgrade rebuilds the views whose plan changes.

**Cost.** The subquery's bindings have one more column for each such alias.

**Test.** `NestedGuardTest.guardsASubqueryOverBothSidesOfAnOuterJoin`, which failed before.

**Check of the latest fix.** An independent model-run test on real clusters found no wrong row and no regression from build 5d6bf181 in random outer joins with guarded subqueries.
