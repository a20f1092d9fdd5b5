# L21: a restore of the upstream caused a snapshot instead of a gap

## How it showed

Found by an independent model-run test of a treasury desk's working day. The restore had also lost a partition. An automatic snapshot
replaced 101 rows, the only copy, with 1.

## Cause

The catalog was compared before the stream had repeated the transactions that verify the history.

## Fix

Any divergence that would cause a snapshot first completes the verification, with `pg_logical_slot_peek_binary_changes` up to the
position. It is skipped if the option `publication` has changed, because another publication repeats other transactions.

## Alternatives

Letting the stream run first was rejected on paper: its decoder needs the tables' mappings, which a changed catalog may not have.

## Cost

Such a divergence decodes the slot's retained log once more.

## Tests

`UpstreamFailureTest.stopsAfterARestoreThatHasAlsoChangedTheCatalog`; `takesASnapshotForAChangeOfTheCatalogAfterACrash` checks the
opposite case.
