# W987: a source that is created again passes removed tombstones

**Found by** an independent model-run test of the fix of [W860](W860-compaction-removes-unread-tombstones.md).

**How it showed.** Created with its predecessor's position after a stop beyond `delete.retention.ms`, it kept deleted rows.

**Cause.** A source counted as current at its first start, which holds only for an empty table.

**Fix.** If the table has rows then, compacted offsets are a gap until the source has been current.

**Test.** `RecordGapTest.passesNoCompactedOffsetsForRowsOfUnknownAge`.
