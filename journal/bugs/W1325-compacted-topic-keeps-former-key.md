# W1325: a compacted topic restores a row that was deleted after its key's type changed (narrowed)

**Found by** an independent model-run test of the Kafka connectors, from an earlier test's lead.

**How it showed.** The upstream widened its key from `int` to `bigint`, and deleted a row. After compaction, a new source with `allow_compaction` had that row, and was `running`.

**Cause.** Compaction compares the keys' bytes, which include their schema. The tombstone removed no record with the former schema, and was then removed itself.

**Fix.** Until a Debezium source with `allow_compaction` is first current, a key with another schema than the earlier ones is a gap (`KeyEncodingCheck`). Without schemas, the fields' names and JSON types are compared.
A source that has been current reads the tombstone, or reports that it may have missed one.

**What cannot be fixed.** If only deletes have followed the change, no record with the new schema remains. The topic then has the row's record and later removed offsets, like one in which another row was inserted and deleted.
By reasoning, the same holds if added partitions have moved the key, since compaction works within a partition. The keys of plain rows are their producer's, and are not compared.

**Cost.** One gap for a new source even if no row was deleted. Each key is parsed once more while the source loads.

**Test.** `RecordGapTest.reportsAChangedKeyEncodingInACompactedTopicOnce`. `restoresNoRowOfAnEarlierKeyEncoding` is the expected failure.
