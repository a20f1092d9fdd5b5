# R1565: a replay within one transaction into an added partition is a false gap

**Found by** an independent model-run test of the fixes of the Debezium source. It was a rest of [R1323](R1323-replay-into-added-partition.md).

**How it showed.** A topic got a partition, and Kafka Connect was killed within a transaction. The source reported a change that no record had counted.

**Cause.** Either copy of a change can be applied first. The other was compared only with the partition that its key had before the addition.

**Fix.** It is also compared with the key's present partition.

**Test.** `DebeziumReplayTest.passesTheOriginalOfAChangeThatAnAddedPartitionHasRepeated`.
