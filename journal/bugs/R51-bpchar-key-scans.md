# R51: an update by a `bpchar` key parameter scans

**Found by** an independent model-run test of the fix of W50, of which it is a regression.

**How it showed.** `UPDATE ... WHERE iban = $1` on a `varchar` key no longer recorded an absent key, and a batch of 500 on 300,000 rows got `54000`.

**Cause.** The comparison trims the column, so it names no single key.

**Fix.** The write names its key without trailing spaces, in a change of the new kind `UPDATE_BY_TRIMMED_KEY` or `DELETE_BY_TRIMMED_KEY`, which goes to every shard.
A table's `KeyPaddings` holds the numbers of trailing spaces that its keys have had, so the shard looks up only those: one key in a table without any, and two in data of a fixed width.
The set is derived from the rows at its first use and is not stored. Any superset gives the same rows, so replicas need not agree on it. A statement that changes no row precedes
an update and records its absent keys.

**Attempts that failed.** The first fix listed every padding that fits the column, and scanned if over 256 fit. Large batches on long keys still got `54000`, and it caused
[W60](W60-bpchar-key-records-false-misses.md) and [R67](R67-bpchar-paddings-multiply.md). One scan for a whole batch was rejected, because a single update would still scan.
So was a list of paddings that the gateway reads ahead, because a concurrent insert would make an autocommitted update conflict.

**Cost.** Such a write reaches every shard, and the first one after a worker's start reads the table's keys once. Each deleted row with a `varchar` key has its last byte examined.
The set takes heap for each distinct combination of length and padding, and shrinks only at a restart.

**Test.** `ParameterTypesTest.updatesManyBpcharKeysOfAnUnboundedColumn`, which failed before; `recordsAnAbsentBpcharKey`, `updatesEveryPaddingOfABpcharKey` and `TrimmedKeyWriteTest`, which compares such writes with scans.
