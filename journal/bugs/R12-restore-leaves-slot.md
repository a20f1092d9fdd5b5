# R12: a restore left a replication slot

## How it showed

Found by independent model-run tests of the connectors and the operator's tools. After a restore of the cluster and `RESNAPSHOT`, the
slot of the discarded history stayed and retained WAL.

## Cause

Slots are named by a sequence number, which a restore takes back, and only lower numbers were dropped.

## Fix

A snapshot or divergence lists the source's slots, saves a transaction, and then drops the listed ones. That transaction fails in a
stale attempt, which therefore cannot drop its successor's slot.

## Cost

None. The slot of a source that was created after the backup is unknown to the restored cluster, and must be dropped by hand.

## Tests

`UpstreamFailureTest.dropsTheSlotOfADiscardedHistoryAtASnapshot`.
