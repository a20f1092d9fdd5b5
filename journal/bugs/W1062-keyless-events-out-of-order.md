# W1062: with `atomicity = record`, the events of a table without an upstream key apply in any order

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** A new source kept older rows, and was `running`.

**Cause.** Such events have no record key, and so spread over the partitions.

**Fix.** That of [W932](W932-moved-key-keeps-older-row.md), which identifies a row by the table's primary key. Debezium's `ts_us` orders the events of one millisecond.

**Test.** `MovedKeyTest.ordersDebeziumsEventsWithoutAKeyByTheirOwnTimes` and `appliesABacklogInTheOrderOfItsTimestamps`.
