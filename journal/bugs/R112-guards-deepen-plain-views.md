# R112: the guards in plain views make their readers too deep

**Found by** an independent model-run test of the fix of [R106](R106-operands-guard-no-subquery.md), on real clusters.

**How it shows.** Each of several nested plain views has a disjunction of 12 correlated `EXISTS` with a multiplication. The fifth gets `54000`; build 5d6bf181 accepted all nine that were tried.
After the upgrade, a materialized view over six of them reports `0A000`. Without the multiplication it keeps its rows.

**Cause.** `Binder.runBinder` and `ViewRebinder.bindWithinLimits` omit only the guards of the statement that is too deep. The plain views that it reads keep theirs.

**Fix.** If a statement exceeds a limit even without its own operand guards, `UnguardedViews` binds the plain views that it reads from their text without theirs, and the statement inlines those plans. The stored views do not change.

**Cost.** Such a statement binds those views each time, and can report an error that the guards would have hidden, which is the open part of R106.

**Test.** `GuardedSubqueryDepthTest.plansNestedPlainViewsWhoseOperandsAreSubqueries`, which failed before. The view survives a real upgrade from 5d6bf181.

**Check.** An independent model-run test upgraded stacks of up to eight such views from 0.1.0 and 5d6bf181, and found the rows of PostgreSQL 18 in two time zones, with grants required on exactly the relations that a statement names.
