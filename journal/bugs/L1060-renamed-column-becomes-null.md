# L1060: a column that is renamed before the upstream's becomes NULL

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** With `unknown_fields = ignore`, each change overwrote the renamed column with its default.

**Cause.** The columns that changes must have were saved by name, and only those of a snapshot's rows.

**Fix.** They are saved by index, which no statement changes while a source uses the table. The columns of changes count too, so a table without a snapshot is covered, and also stops at an upstream `DROP COLUMN`.

**Test.** `DebeziumValueTest.stopsAtAChangeWithTheFormerNameOfAColumn`.
