# W401: an inner as-of join by `coalesce` kept unmatched rows

**Found by** an independent model-run test of views and queries against PostgreSQL.

**How it showed.** Trades that were joined with their latest rate by `coalesce(valid_from, '1900-01-01')` summed to 400 instead of 200.

**Cause.** An as-of join pads unmatched rows. The rewrite of an inner join removed them by `key IS NOT NULL`, which holds for a padded row if the key is not strict.

**Fix.** The test must provably reject a row of NULLs. It is `key IS NOT NULL` or one of the join's own conjuncts, such as its equality; without one, the join is not rewritten. A marker column would cover that case too, but would change every such plan.

The logical plan stays the same, so the upgrade would have swapped the operators without a delta. Binding revision 5 makes `OutdatedPlans` rebuild a view of revision 4 whose operators change and that has a join with a top-k, a window, `min` or `max`, and the views on it. The same upgrade rebuilds all views of a table without a primary key that has added columns, since nothing records which of their backfills W400 has disturbed.

The test of that rule showed that the upgrade would also rebuild every view of a table that had been altered, since the scan in its logical plan has other columns when it is bound again. Two logical plans that get the same operators now count as equal.

**Cost.** An inner join whose conjuncts all accept a row of NULLs compares all pairs. The rebuilt views lose their cursors.

**Test.** `RandomJoinRewriteTest` compares generated joins with the same joins in a form that no rewrite matches; the script `join-rewrites.sql`; `ReleasedViewsIT` and `ViewUpgradeTest` for the upgrade.
