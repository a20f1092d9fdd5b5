# R10: compaction or a standby's crash was reported as a gap

## How it showed

Found by an independent model-run test of the connectors. With `allow_compaction = true`, a compacted last record was reported as a
truncated log. A standby that was still replaying after a crash was reported as restored.

## Cause

The last record had to exist, and a standby's replay position was taken for the end of its log.

## Fix

With `allow_compaction`, the broker's check of the leader epoch replaces a compacted record. Without it that remains a gap, for the
reason in L20, and its message names compaction. A standby that is behind causes a retry; its history is verified once it has caught
up.

## Cost

None.

## Tests

`KafkaSourceIT.continuesIfAllowedCompactionHasDeletedTheLastAppliedRecord` and
`UpstreamLagTest.waitsForAStandbyThatIsBehindItsPosition`.
