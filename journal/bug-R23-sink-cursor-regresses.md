# R23: a sink's `cursor_timestamp` went back to 0

## How it showed

Found by an independent model-run test of the clients. After `ALTER SINK ... RESNAPSHOT`, one statement read the old rows beside the
cursor 0. `lag_ms` also kept the previous database's value during the snapshot into a new one.

## Cause

The sink committed the cursor 0 as its marker for a pending snapshot, and reported its lag only after a commit.

## Fix

The marker is the revision -1 in `instance_id`, and `cursor_timestamp` changes only with the rows. Each attempt reports the lag of the
cursor that it finds, which is none before a snapshot.

## Cost

`lag_ms` is NULL during every snapshot of a sink. While a new database is unreachable, it still counts from the old one's last commit.

## Tests

`SinkWriterTest.keepsTheTimestampOfItsOldRowsUntilASnapshotCommits`.
