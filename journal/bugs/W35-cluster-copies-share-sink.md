# W35: a sink resumed from the cursor of a copy of its cluster

## How it showed

Found by a model's review of the sink's ownership rules. Copies of a cluster have the same ids, and each issues 1% to 5% of all numbers
as timestamps. A copy whose sink met such a cursor of the other applied its own deltas to the other's rows.

## Cause

A cursor was only a number.

## Fix

`instance_id` in `lockstep_cursors` ends with the id of the epoch that issued the cursor. Every start of all sequencers draws a new
one. A cursor whose number lies in another epoch here is treated as expired.

## Alternatives

An earlier attempt stored a feed's fingerprint in a new column, which the sink's user must be allowed to add.

## Cost

None. A cursor without an epoch is trusted once.

## Tests

`SinkOwnershipTest.takesASnapshotIfACopyOfTheClusterHasWrittenItsCursor`.
