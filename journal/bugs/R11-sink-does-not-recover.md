# R11: a sink did not recreate its table, or failed after a reconnection or restore

## How it showed

Found by independent model-run tests of the connectors, the documented limits and a desk's working day. A dropped target of an
unchanging view stayed absent. A column name above 63 bytes failed the sink at its first reconnection. After a restore, a sink that had
been recreated since the backup kept its predecessor out.

## Cause

Tables were checked only at a connection, and by their untruncated names. Sinks were ordered by catalog id, which a restore takes back.

## Fix

Each commit compares the tables' OIDs. PostgreSQL truncates the names that are compared. A sink also succeeds one of its name and
cluster whose cursor lies in a discarded history.

## Cost

One query for each commit.

## Tests

`SinkWriterTest.recreatesADroppedTableOfAViewThatDoesNotChange` and `reconnectsToATableWithATruncatedColumnName`;
`SinkOwnershipTest.succeedsASinkWhoseCursorARestoreHasDiscarded`.
