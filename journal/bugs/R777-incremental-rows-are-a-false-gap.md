# R777: incremental rows make empty tables a gap

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** A new source stopped with "table has rows".

**Cause.** The check of W529 saw incremental rows that had been applied early.

**Fix.** That of [L778](L778-incremental-rows-deleted.md).

**Test.** `DebeziumReplayTest.appliesAnIncrementalRowOnlyAfterTheCommitBeforeIt`.
