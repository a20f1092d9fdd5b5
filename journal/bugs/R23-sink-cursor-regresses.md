# R23: a sink's `cursor_timestamp` went back to 0

## How it showed

Found by an independent model-run test of the clients. After `ALTER SINK ... RESNAPSHOT`, one statement read the old rows beside the
cursor 0. `lag_ms` also kept the previous database's value during the snapshot into a new one.

## Cause

The sink committed the cursor 0 as its marker for a pending snapshot, and reported its lag only after a commit.

## Fix

The marker is the revision -1 in `instance_id`, and `cursor_timestamp` changes only with the rows. Each attempt reports the lag of the
cursor that it finds, which is none before a snapshot. A sink keeps its previous status only if that is known to describe the same host,
port, database and schema.

## Cost

`lag_ms` is NULL during every snapshot of a sink. The status table does not name the database, so it is also NULL after a sink that
was ever altered moves to another gateway, until it has opened its database.

## Tests

`SinkWriterTest.keepsTheTimestampOfItsOldRowsUntilASnapshotCommits` and `reportsNoLagForANewDatabaseThatItCannotOpen`.
