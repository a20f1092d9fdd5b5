# W564: `CREATE TABLE AS` from a view of 0.2.0 still rounded later inserts

**Found by** an independent model-run test of the fix of W416.

**How it showed.** After the upgrade, a table from a view with `max(amount)` got `numeric(10,2)`, and stored 0.004321 as 0.00.

**Cause.** Stored views keep their types, and a column reference passes them on.

**Fix.** `CREATE TABLE AS` takes its column types from a binding in which the views that it reads are bound again from their texts. Changing the stored views' types was rejected: it would replace their operators, and change the schemas of their sinks.

**Cost.** Such a statement binds its views and its query once more.

**Test.** `ViewUpgradeTest.keepsTheBoundsOfAnOldViewUntilItIsReplaced`.
