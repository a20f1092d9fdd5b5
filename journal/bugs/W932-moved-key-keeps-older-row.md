# W932: with `atomicity = record`, a key that moves to another partition keeps an older row

**Found by** the author of [W933](W933-added-partition-reorders-snapshot-rows.md)'s fix, as its remainder.

**How it showed.** A topic got more partitions while its source had unread records, and the source applied a key's records in the order of its fetches.

**Cause.** Only a partition ordered a row's records.

**Fix.** For a table with a primary key and a topic with several partitions, `BatchMerger` applies the batches in the order of their first timestamps. Only each partition's last batch can then overlap an unapplied
record. `RowVersions` keeps the last record of 131,072 rows, and omits an earlier one from another partition, except for the values that the later one left unchanged. A restart reads those last batches
again, so nothing is saved. Neither class knows the producer's partitioner or when a key moved, so this also covers a source that is created after the addition.

**Rejected,** by reasoning. A merge of single records holds one decompressed record, of up to 64 MiB, for each partition. Reading the old partitions first misses the keys that move among them.
A gap for each late record of a moved key would be false for any partitioner but Java's default.

**A wrong guess.** The batches that are read again seemed to come first by their timestamps. A delayed record precedes them, so they now have a rank of their own.

**What remains.** A record that reaches Kafka after a later one of its row is applied if the source has meanwhile written 131,072 other rows ([W1243](W1243-reconnection-discards-row-versions.md) has the case of a restart). Finding it needs the time of
every row and of every deleted key, without bound. Two records of one millisecond have no order either, unless they are Debezium's.

**Not tried.** A gap for a record that is earlier than a forgotten one, if the source has since seen some row in two partitions, would narrow it. Without that condition, a broker that pauses for seconds would stop
a fast source whose keys never move.

**Cost.** A backlog is read at about one fetch of at most 1 MiB a round trip for the densest partition, and up to 64 MiB are buffered. Each row's key is hashed.

**Test.** `MovedKeyTest`, in which `findsALaterRecordAfterAnyNumberOfOtherRows` is the expected failure.
