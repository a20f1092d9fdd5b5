# R418: a failed move reported a healthy view as suspended, and ended its feeds

**Found by** an independent model-run test of pools.

**Cause.** A pool removed the deltas of the views that it computes without serving them, but not their errors, and a feed over several pools unites the errors of all.

**Fix.** A shard marks those errors with `VIEW_NOT_SERVED`, by the same placement that removes the deltas, and `TimestampMerger` drops them. They cannot be removed in the shard, because
`ViewMover` cancels a move by the target's failure. Filtering by the catalog in the gateway was rejected: history has only the active version, which lags during a backfill.

**Test.** `PoolsTest.continuesFeedOverBothPoolsThroughFailedMove`.
