# L929: a lost position is not found if the first transaction changes other tables (open; no fix is possible)

**Found by** the author of [L407](L407-later-debezium-snapshot.md)'s fix, as its remainder.

**How it shows.** Kafka Connect loses its offsets, and Debezium its slot. If it takes no snapshot, and its first transaction changes none of the source's tables, the source continues without the missed changes.

**Cause.** Only the changes of that first transaction show the loss, by a `source.sequence` without a previous commit.

**Why no fix is possible.** Two connectors of Debezium 3.7.1 copied one table of one database, with `snapshot.mode=no_data`. Both were stopped; one lost its offsets and its slot; both were resumed.
The upstream then wrote an excluded table, and the copied one. Apart from the prefix and the events' own times, the two wrote the same records:

| Topic | Both connectors, after the restart |
|---|---|
| Transactions | `BEGIN 756:22306288`, `END 756:22306560` without changes, `BEGIN 757:22306560`, `END 757:22306736` with one |
| The table | The insert, with the sequence `["22306560","22306560"]` |

The connector without a slot writes these records whatever the upstream has committed meanwhile. The other writes them at an ordinary restart. The transaction ids and LSNs skip in both cases, as they do for any aborted
transaction, vacuum or other database. So a source that stops for the first also stops for the second.

**Considered.** The header `__debezium.context.runId` marks a restart, but not a lost position. If the first transaction changes a captured table, its topic has the evidence, but the source's user need not
be allowed to read that, and an excluded table has no topic.

**Test.** `DebeziumReplayTest.reportsALostPositionBeforeATransactionOnOtherTables`, an expected failure.
