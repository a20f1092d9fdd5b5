# W986: after compaction, a Debezium source keeps a row's old large value

**Found by** an independent model-run test of the fixes for compacted topics.

**How it showed.** The row had its former value, and the source was `running`.

**Cause.** An update with a placeholder does not supersede the earlier ones, but compaction removes them all the same.

**Fix.** When a source passes compacted offsets, it saves the partition's end offset, before which the superseding records lie. An update with a placeholder before that offset gets the error of
[L770](L770-incremental-snapshot-omits-updated-row.md) in the cell.

**Cost.** The keys of removed records are unknown, so the unchanged values of other rows in that range become errors too.

**Test.** `RecordGapTest.keepsNoUnchangedValueAfterCompactedRecords`.
