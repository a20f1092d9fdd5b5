# W1242: the rest of a batch with a malformed record overwrites a later row

**Found by** an independent model-run test of the fixes of the Debezium source.

**How it showed.** After `on_error = reject` had passed the record, an older row replaced that of another partition.

**Cause.** While a source was stopped it read only that partition, so [W932](W932-moved-key-keeps-older-row.md)'s fix did not know the other partitions' last batches.

**Fix.** The merge reads all partitions. Applied batches come first, and then that of the malformed record.

**Test.** `MovedKeyTest.ordersTheRestOfABatchAfterAMalformedRecord`.
