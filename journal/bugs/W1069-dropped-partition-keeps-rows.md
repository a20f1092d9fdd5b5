# W1069: the rows of a dropped or truncated upstream partition stay (no fix is possible)

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** The rows stayed in a Debezium source's table, although every stated requirement was met.

**Cause.** PostgreSQL publishes neither statement, so the records equal those of a history without it.

**Why no fix is possible.** Debezium 3.7.1 copied a partitioned table of PostgreSQL 15.18, with `publish_via_partition_root` and `skipped.operations=none`. Each statement was followed by a write to other tables.

| Upstream statement | Records in the table's topic | In the transaction topic, before that write's |
|---|---|---|
| `TRUNCATE` or `DROP TABLE` of a partition with a row | None | None |
| `DETACH PARTITION` or `ATTACH PARTITION` of one with a row | None | None |
| `COMMENT ON TABLE`, which changes no row | None | None |
| `TRUNCATE` of the parent | One with `op = t` | `BEGIN` and `END` |

Each of the first five skipped one transaction id and some LSNs. So a source that stops for a dropped partition also stops for a comment.

**Fix.** None can be found in the records. The confirmation without which no Debezium source runs now names these statements, as it does the skipped `TRUNCATE`. A [PostgreSQL source](../../docs/postgresql-source.md) finds them in the catalog.

**Test.** `DebeziumValueTest.refusesASourceUntilDebeziumsSettingsAreConfirmed`. `neverKeepsTheRowsOfADroppedPartition` is the expected failure.
