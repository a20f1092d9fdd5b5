# R1323: after partitions are added, Debezium's replay is a false gap

**Found by** an independent model-run test of the Kafka connectors.

**How it showed.** A topic got a partition, and Kafka Connect was killed. The source reported "a change that no record has counted", although nothing was lost.

**Cause.** A repetition must lie within what its partition has applied, but its key had moved.

**Fix.** `AddedPartitions.includesOriginal` also asks the partition that the default partitioner gave the key before the last addition. It does so only up to the first applied change with a moved key,
so later uncounted changes are still found.

**What remains,** by reading. With another partitioner, or two additions within one replay, the gap is still false. `ACCEPT GAP` then gives the right rows.

**Test.** `DebeziumReplayTest.passesAReplayInAnAddedPartitionButNoUncountedChange`.
