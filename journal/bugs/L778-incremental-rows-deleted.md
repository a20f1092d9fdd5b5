# L778: a new source deletes incremental rows that it has just applied

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** After `DROP SOURCE` of an unconfirmed source, its successor had 0 of 5 rows.

**Cause.** Incremental rows applied as soon as they were read, so before the first snapshot, at which the fix of R408 deletes a dropped source's rows.

**Fix.** An incremental row waits for the first snapshot and for the commit before it, like a change.

**Test.** `DebeziumReplayTest.appliesAnIncrementalRowOnlyAfterTheCommitBeforeIt`.
