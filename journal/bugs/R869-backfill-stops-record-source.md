# R869: the backfill of an added column stops a source with atomicity = record

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** A lagging source failed for good at a change that lacked the column.

**Cause.** As in [R771](R771-backfilled-column-stops-source.md), the column was learned from another partition's later row. That fix orders only the sources with a transaction topic.

**Fix.** `SnapshotColumns` saves the position of the earliest row with each column, and requires the column only of later changes. [R988](R988-replay-after-backfill-stops-source.md) chose that position.

**Test.** `DebeziumValueTest.requiresAColumnOnlyOfTheChangesAfterItsSnapshotRow`.
