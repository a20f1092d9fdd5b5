# W1069: the rows of a dropped or truncated upstream partition stay (no fix is possible)

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** The rows stayed in a Debezium source's table, although every stated requirement was met.

**Cause.** PostgreSQL publishes neither statement, so the records equal those of a history without it.

**Fix.** None can be found in the records. The confirmation without which no Debezium source runs now names these statements, as it does the skipped `TRUNCATE`. A [PostgreSQL source](../../docs/postgresql-source.md) finds them in the catalog.

**Test.** `DebeziumValueTest.refusesASourceUntilDebeziumsSettingsAreConfirmed`. `neverKeepsTheRowsOfADroppedPartition` is the expected failure.
