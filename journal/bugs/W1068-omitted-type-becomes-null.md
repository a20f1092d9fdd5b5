# W1068: a column whose type Debezium omits is NULL

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** Every row had NULL for a composite type, and the source was `running`.

**Cause.** Only a table's first change had to have all columns, and only if no snapshot's row preceded it.

**Fix.** The first row of any kind must have each column that `local_columns` does not list. The error lists all absent columns together with the listed ones, so one statement passes it.

**Test.** `DebeziumValueTest.stopsAtASnapshotWithoutColumnsUntilTheyAreListedAsLocal`.
