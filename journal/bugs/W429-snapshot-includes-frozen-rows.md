# W429: a snapshot shows half of a transaction with COPY FREEZE

**Found by** an independent model-run test of the PostgreSQL connectors.

**How it showed.** A total of 1,500 instead of 1,000 was published until the stream delivered that transaction.

**Cause.** The `COPY` of a partitioned table reads the current partitions, and frozen rows are visible to every snapshot.

**Fix.** Once the tables are locked, a partition that has rows and is not in the snapshot's catalog starts the snapshot again. No partition can be created after the lock. Checking at the end instead would repeat a long snapshot whenever such a partition got rows during it.

**Test.** `SnapshotRaceTest.publishesNoFrozenRowsOfALaterTransaction`.
