# W38: replicas could activate a view at different timestamps

**Found by** an independent model-run test of the workers, as a lead. It was reproduced in one process, not on a cluster.

**Cause.** A backfill of at most 1,024 source rows activates at once, without a control record. An existing aggregate counted its groups, or 0 once it had failed. A replay with lower limits loses the
aggregate before the log says so, and then activated the catalog earlier than the first run or its peer did.

**Fix.** From semantics revision 3 on, an aggregate counts the rows of the tables that it is computed from, which every replica has. Older logs replay with the old rule.

**Cost.** A view over a small aggregate of large tables becomes readable a few timestamps later.

**Test.** `ShardTest.activatesViewOverAFailedAggregateAtTheSameTimestamp`.
