# R771: the backfill of an added column stops a Debezium source

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** A lagging source failed at an earlier change that lacked the column.

**Cause.** The check of W525 learned the column from incremental rows that another partition had applied early.

**Fix.** That of [L778](L778-incremental-rows-deleted.md).

**Test.** `DebeziumReplayTest.appliesAnIncrementalRowOnlyAfterTheCommitBeforeIt`.
