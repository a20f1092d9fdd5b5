# W1243: a broker's failover leaves older rows of a table without an upstream key

**Found by** an independent model-run test of the fixes of the Debezium source.

**How it showed.** With `atomicity = record`, 25 of 60 rows kept an older version after a broker was paused.

**Cause.** The source reconnects exactly when the producer's records are delayed, and [W932](W932-moved-key-keeps-older-row.md)'s fix then knew only each partition's last batch.

**Fix.** At the first batch that precedes those, `HistoryReader` reads the applied records again, from a minute before it on and at most 131,072. Keeping the versions in the gateway would not have covered a move of the source.

[W1320](W1320-history-is-read-once.md) has since replaced that trigger.

**Test.** `MovedKeyTest.ordersTheEventsOfAKeyThatMovesToAnAddedPartition`, with separate batches and a restart.
