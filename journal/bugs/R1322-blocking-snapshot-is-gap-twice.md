# R1322: a blocking snapshot under load is a gap twice

**Found by** an independent model-run test of the Kafka connectors, from an earlier test's lead. With Debezium 3.7.1 and a writer, it showed in half or more of the snapshots.

**How it showed.** After `ACCEPT GAP`, the source failed again with a row of the same snapshot.

**Cause.** Under load, the transaction topic reaches Kafka later than the tables' topics, so the gap precedes the last commits before the snapshot. The first of those then counted as the commit after the snapshot,
and every later row as one of another snapshot.

**Fix.** `SnapshotTracker` saves the time of the row that began the snapshot. Only an END record that was sent later ends it. Kafka Connect sends many records in one millisecond, so an equal time counts as earlier.

**Test.** `DebeziumReplayTest.reportsABlockingSnapshotOnceIfAnEarlierCommitIsDelayed`. With Debezium, four of four snapshots were one gap each.
