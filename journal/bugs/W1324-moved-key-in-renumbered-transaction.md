# W1324: a renumbered transaction keeps older values if its topic has got a partition

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** A transaction updated 20,000 rows twice, and Debezium restarted within it as in [W290](W290-debezium-renumbers-a-transaction.md). 223 rows kept the first value, and the source was `running`.

**Cause.** Such a transaction was applied partition by partition, as if a key's changes shared one. The restarted producer used the added partition.

**Fix.** The shortcut is deleted. Changes with a key now wait for their turn like those without one: the earlier ones by their record timestamps, and then those since the restart by their numbers.

**Cost.** Each change of that one transaction is compared with the heads of its topic's partitions.

**Test.** `DebeziumReplayTest.ordersTheChangesOfAMovedKeyInTheFirstTransactionAfterARestart`.
