# L1064: an update of the primary key replaces an unchanged large array by NULL

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** The row with the new key had NULL, and the source was `running`.

**Cause.** Debezium writes that update as a delete and an insert, and only updates were checked for ambiguous values.

**Fix.** An insert with the header `__debezium.oldkey` is checked like an update.

**Test.** `DebeziumValueTest.stopsAtANullArrayInTheUpdateOfAKey`.
