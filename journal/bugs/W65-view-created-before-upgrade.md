# W65: a view that was created before the upgrade's rebinding kept its input's wrong plan

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Build 5d6bf181 had stored a plain view with a wrongly bound `sum(least(...))`. A client created a materialized view on it as soon as the new gateway
accepted DDL. The plain view was corrected a moment later, and the new view showed 11 instead of 10.75 for good.

**Cause.** A plain view's plan is inlined into its readers. The new view had the current binding revision, so the upgrade only backfilled its inlined old plan again.

**Fix.** The upgrade also binds again every view that has a redefined input, whatever its own revision. That includes plain views, and readers of a view whose column types change.

**Cost.** None; those views were rebuilt anyway.

**Test.** `ViewUpgradeTest.bindsAgainTheViewsThatAreCreatedOnAnOldViewBeforeTheUpgrade`.
