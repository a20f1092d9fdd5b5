# W1073: after a restart of Debezium, the changes of a table without an upstream key apply in the wrong order

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** Older values stayed, and the source was `running`.

**Cause.** A [renumbered transaction](W290-debezium-renumbers-a-transaction.md) was applied partition by partition, which orders only the changes of a record key.

**Fix.** Changes without a key apply as they were sent: those before the restart by their record timestamps and LSNs, once every partition has shown its next record, and then the later ones by their numbers. A late or repeated one is passed.

**Test.** `DebeziumReplayTest.ordersTheChangesWithoutAKeyInTheFirstTransactionAfterARestart`.
