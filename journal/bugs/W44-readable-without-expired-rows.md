# W44: a mirror stayed readable without its expired rows while its upstream was unreachable

## How it showed

Suspected in an independent model-run test of the connectors, and reproduced by the test below. After `RESET (retention)`, a
disconnected source's table had neither a retention nor the expired rows, and answered reads for as long as the disconnection lasted.

## Cause

L22's fix hid the tables only after it had connected and verified the upstream's history.

## Fix

The source hides the tables before it connects. The position `awaits_verification` keeps that from starting the snapshot, so a gap is
still found first.

That alone left the interval between the `ALTER TABLE` and the hiding. The workers close it: the shard that has a source's position
`handled_revision` reports its tables as unavailable while that is below the catalog's retention revision. A source from release 0.1.0
saves the position at its first attempt.

## Alternatives

The statement could write `lockstep.unavailable_tables`, as `CREATE SOURCE` does. That would overwrite the row of a gap or of a partial
snapshot, and the end of an earlier snapshot that is in flight would delete it.

## Cost

One more commit for each such statement. Once a mirror has had one, each step scans `lockstep.source_positions`.

## Tests

`RetentionChangeTest`.
