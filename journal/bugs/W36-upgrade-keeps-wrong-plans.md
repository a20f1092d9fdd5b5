# W36: the upgrade did not rebuild views that had been planned wrongly

**Found by** an independent model-run test of the operator's procedures, on a build that had the planner's fixes but not yet their
upgrade.

**How it showed.** The views of W2 and W3 kept their wrong rows, and a later DDL statement changed those rows without a delta in
their feeds.

**Cause.** Plans are stored, and a plan is replaced on the assumption that both have the same rows.

**Fix.** Binding revision 3 and `OutdatedPlans`; see [W17](W17-upgrade-of-views.md).

**Cost.** The rebuilt views lose their cursors.

**Tests.** `ReleasedPlansIT`, and `ViewUpgradeTest.rebuildsAnOldFamilyThatAStatementReplansBeforeTheUpgrade`.
