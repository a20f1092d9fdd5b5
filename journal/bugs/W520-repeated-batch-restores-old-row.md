# W520: a repeated batch restores the old value of a row

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** After a lost acknowledgment the topic had a snapshot row and its update twice. The source applied the row again, and passed the second update as a repetition.

**Cause.** Snapshot rows were never tested for repetition. Kafka Connect's producer is not idempotent by default.

**Fix.** `AppliedChanges.isOutdated` passes a row that precedes the last applied change of its partition.

**Test.** `TransactionAssemblerTest.appliesOneLogEquallyInAnyInterleaving`, whose logs repeat one partition's batch.
