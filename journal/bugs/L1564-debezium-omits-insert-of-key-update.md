# L1564: Debezium omits the new row of the key update at which it stops

**Found by** an independent model-run test of the fixes of the Debezium source, with Debezium 3.7.1. It is a sibling of [L1562](L1562-restart-within-key-update.md).

**How it showed.** After a clean stop of Kafka Connect, the source had 19,999 of 20,000 rows, and was `running`. The topic lacked that row too.

**Cause.** Debezium stored the position of the delete, and resumed after the whole update. The END record does not count the insert.

**Fix.** `KeyUpdateCheck` counts a transaction's deletes with the header `__debezium.newkey`, and its inserts with `__debezium.oldkey`. A missing insert is a gap before that transaction. No record has the row, so an incremental snapshot must bring it.

**Not covered,** by reading. A source with `atomicity = record` has no transaction's end at which to compare the counts.

**Test.** `DebeziumReplayTest.reportsAKeyUpdateWithoutItsInsert`.
