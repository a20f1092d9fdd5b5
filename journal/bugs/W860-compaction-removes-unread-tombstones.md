# W860: with allow_compaction, a source that was stopped keeps deleted rows

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** After a stop beyond `delete.retention.ms`, a deleted row stayed, and the source was `running`.

**Cause.** Every missing offset counted as superseded by a later record. Kafka also removes the last record of a key, if it is a tombstone.

**Fix.** `CompactionCheck`: missing unread offsets are a gap unless the source was current, or had its first start, within the topic's `delete.retention.ms`. The format `lockstep` has no tombstones, and is exempt.

**Cost.** The user needs `DESCRIBE_CONFIGS`. The gap is reported even if no tombstone was among the missing records.

**Test.** `RecordGapTest.passesCompactedOffsetsOnlyWithinTheRetentionOfTombstones`.
