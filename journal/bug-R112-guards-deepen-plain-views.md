# R112: the guards in plain views make their readers too deep

**Found by** an independent model-run test of the fix of [R106](bug-R106-operands-guard-no-subquery.md), on real clusters.

**How it shows.** Each of several nested plain views has a disjunction of 12 correlated `EXISTS` with a multiplication. The fifth gets `54000`; build 5d6bf181 accepted all nine that were tried.
After the upgrade, a materialized view over six of them reports `0A000`. Without the multiplication it keeps its rows.

**Cause.** `Binder.runBinder` and `ViewRebinder.bindWithinLimits` omit only the guards of the statement that is too deep. The plain views that it reads keep theirs.

**Not fixed.** No fix has been attempted.

**Test.** `GuardedSubqueryDepthTest.plansNestedPlainViewsWhoseOperandsAreSubqueries` is the expected failure.
