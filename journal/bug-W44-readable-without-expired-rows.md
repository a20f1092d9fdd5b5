# W44: a mirror stayed readable without its expired rows while its upstream was unreachable

## How it showed

Suspected in an independent model-run test of the connectors, and reproduced by the test below. After `RESET (retention)`, a
disconnected source's table had neither a retention nor the expired rows, and answered reads for as long as the disconnection lasted.

## Cause

L22's fix hid the tables only after it had connected and verified the upstream's history.

## Fix

The source hides the tables before it connects. The position `awaits_verification` keeps that from starting the snapshot, so a gap is
still found first.

The `ALTER TABLE` and the hiding are two transactions. Reads between them still lack the rows. Closing that interval needs the statement
to write `lockstep.unavailable_tables` itself.

## Cost

One more commit for each such statement.

## Tests

`RetentionChangeTest`.
