# L24: a refilled log went unnoticed after `ACCEPT GAP`

## How it showed

Found by a reading of the code during an independent model-run test of a treasury desk's working day. `ACCEPT GAP` removed the
fingerprints of all partitions, so a later truncation and refill of an idle one was not a gap. A partition that began at
`start_offsets` had none either.

## Cause

Only a newly applied record gave a partition a fingerprint.

## Fix

A partition without one reads the record before its position, and saves that record's fingerprint without applying it. A transaction
marker or an aborted batch serves too, with its leader epoch, producer id and timestamp.

## Cost

None.

## Tests

`SavedGapTest.noticesARefillOfAPartitionThatWasIdleSinceAnAcceptedGap`, `verifiesATransactionMarkerBeforeItsPosition` and
`noticesARefillOfAPartitionThatEndedInATransactionMarker`.
