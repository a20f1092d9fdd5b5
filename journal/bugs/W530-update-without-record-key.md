# W530: an update of a table without an upstream key keeps the old row

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** Changing the column that is the key in Lockstep left both rows.

**Cause.** Debezium splits such an update only if the upstream table has that key.

**Fix.** `DebeziumWriter` splits an update without a record key if its old row has another key.

**Test.** `DebeziumValueTest.movesTheRowOfATableWithoutAnUpstreamKey`.
