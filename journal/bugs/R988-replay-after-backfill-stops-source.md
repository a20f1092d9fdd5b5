# R988: a replay after the backfill of an added column stops a source

**Found by** an independent model-run test of the fix of [R869](R869-backfill-stops-record-source.md).

**How it showed.** After a crash of Kafka Connect, a source with `atomicity = record` failed for good at a repeated change that lacked the column.

**Cause.** That fix ordered changes and rows by the events' `ts_us`, which a replay renews.

**Fix.** It uses the previous commit's LSN for PostgreSQL, and a change's commit time for other databases.

**Test.** `DebeziumValueTest.requiresAColumnOnlyOfTheChangesAfterItsSnapshotRow`.
