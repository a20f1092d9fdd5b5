# L20: a Kafka source skipped records without a gap

## How it showed

Found by independent model-run tests of the connectors and the documented limits. Records were missing after a new partition met stale
`start_offsets`, after a compacted topic was set back to `delete`, and after a restored broker was refilled and trimmed exactly to the
position.

## Cause

- `start_offsets` applied to every partition without a position.
- A consumer shows a compacted record and a transaction marker alike, so the source asked for the current cleanup policy.
- Once retention had deleted the last applied record, only its leader epoch was checked, and a restored broker reuses that.

## Fix

- `start_offsets` count only at the first start, which fails if they name a missing partition.
- The source fetches raw record batches instead of using a consumer (`RecordFetcher`, `BatchReader`). An offset without a record,
  marker or aborted record is a gap.
- A log that was refilled and trimmed cannot be told from one that was only trimmed, so a last record that vanishes during a
  disconnection is a gap. A connected source records each deletion that it sees, so that idle partitions do not cause gaps later.
  Positions from before this change are taken as they are, once.

## Alternatives

An earlier attempt kept the consumer and fetched the batches again at each skipped offset. It reads a transactional topic twice, and
helps with neither H9 nor W15.

## Cost

The source uses classes outside the client's public API, so an upgrade of the client may need changes. A partition whose last applied
record expires during a disconnection needs `ACCEPT GAP`. After a recorded deletion, a restore that is refilled and then
trimmed exactly to the position leaves nothing in the topic to compare.

## A restore after a recorded deletion

A run on a real broker compared four partitions, each with position 10 and a recorded deletion. One was never restored. Three were restored to offset 5 and refilled to 15: in one batch, in
two batches of two producers, and in two batches of one producer. All four were then trimmed to 10.

| Evidence | Result |
|---|---|
| Topic id, log start and end offsets | Equal in all four |
| Leader epochs of the first and last offset; a fetch with each earlier epoch | Equal, and no diverging epoch: trimming removes the earlier epochs' start offsets. |
| The first batch | The single batch still had the offsets 5 to 9. **The source now compares its last record there**, and reported that partition. |
| Offsets by timestamp | Only the single batch gave an offset below 10. |
| Producer states and sequence numbers | They differed, but prove nothing: a partition that was never restored may also have producers that the source has not read, and a producer whose state has expired continues its sequence. The restart removed the states of trimmed records, and producers without idempotence leave none. |

So reading cannot find the case where a batch of the refill begins exactly at the position, as it always does when retention deletes whole segments. An idle partition whose records have all expired begins there too.

Dropping the recorded deletion would report the case. But every gateway failover, `ALTER SOURCE` and broker restart would then make the
tables of a topic with one idle partition unavailable until an operator accepts a gap, although connectors promise to continue through
those. The undetected records are gone from Kafka either way, so the recorded deletion stays.

That analysis considered only reading. **The source now writes evidence:** it commits the record's end offset to a consumer group (`GroupOffsets`), and records
the deletion only after the acknowledgment. A restore to before the record loses that commit, which is a gap. It costs one group ACL; without that, the
deletion is not recorded, so the next connection reports a gap. A restore of single partitions keeps the commit, and is outside the failure model.

The opposite error is accepted: a follower may expire the last record before its leader does, and a leader change in that interval is a gap.

## Tests

`KafkaSourceIT.usesStartOffsetsOnlyAtItsFirstStart`, `stopsIfCompactionHasDeletedUnreadRecords` and
`stopsOnlyIfItsLastRecordIsDeletedWhileItIsDisconnected`. `SavedGapTest.comparesADeletedLastRecordThatSharesItsBatchWithTheNextOne`.
`SavedGapTest.noticesARefillThatIsTrimmedToItsPositionAfterARecordedDeletion`
and `continuesAfterARecordedDeletionWhileTheBrokerHasItsGroupOffset` cover the group offset.

## Throughput

`ConnectorThroughputIT` read 112,000, 165,000 and 115,000 records/s with the consumer, and 57,000 and 69,000 with raw fetches, on 8 shared
cores at a load average of about 70. The runs did not alternate, and a third was void because its producer timed out. The likely cause is
that the source no longer fetches while it applies; that was not profiled.
