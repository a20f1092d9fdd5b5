# R990: an incremental snapshot soon after adding a partition is a false gap

**Found by** an independent model-run test of the fix of [W933](W933-added-partition-reorders-snapshot-rows.md), which caused it.

**How it showed.** The tables were hidden, although no key had moved.

**Cause.** The check assumed that the producer uses a new partition at once. It does so only after refreshing its metadata, up to 5 minutes later.

**Fix.** The check uses the number of partitions with which an applied change was last seen to have moved. The change that a late row would overwrite is itself one of those.

**Test.** `DebeziumReplayTest.appliesADelayedRowWhileNoKeyHasMoved`.
