# W864: a Debezium source keeps a row whose delete was compacted

**Found by** an independent model-run test of the connectors' fixes, and by reading for [W860](W860-compaction-removes-unread-tombstones.md).

**How it showed.** With `atomicity = record` and `allow_compaction`, the row stayed after one cleaning.

**Cause.** Compaction replaces the delete by the tombstone after it, which the source ignored.

**Fix.** With `allow_compaction`, a tombstone deletes the row that its key names.

**Cost.** The keys of such a topic must have the values' format.

**Test.** `RecordGapTest.deletesAtDebeziumsTombstoneIfCompactionIsAllowed`.
