# L407: a later Debezium snapshot erases other tables, or keeps deleted rows

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** A source on topics that also held a blocking snapshot of one table kept 2 of the other table's 100 rows. After Kafka Connect was killed before its first offset commit, a deleted row stayed. Both sources were `running`.

**Cause.** A second snapshot counted as a restart of the first if the *source* had applied no transaction yet. An idle partition reaches it first, so the result depended on the order of the fetches.

**Fix.** One rule, in `SnapshotSuccession`. The row of any snapshot but the current one stays queued until every partition has shown its next record or reached its end offset, and all commits before it are applied.
It replaces the rows only if the earlier snapshot has no last row and no BEGIN or END record precedes it; otherwise it is a gap. A transaction opens only once every partition is read past it or to the end of its last fetch.
A snapshot without a previous commit begins a new stream, so accepting it clears the saved LSNs, and passes the older records, which no replay completes.

**Wrong guesses,** all found by the generated test.

- Identifying a snapshot by its LSN. After a restore to a backup from just before the first snapshot, the second has the same one. Rows that are later than the first commit, by record timestamps, are now of another snapshot.
- Comparing with the first *applied* commit. The second snapshot's rows can be read before it, so rows wait for the head of the transaction topic.
- Looking only at the heads of the queues. Changes whose END record was lost hid the snapshot in every partition.

**A lost position without a row.** Debezium's new snapshot may be delayed, empty or turned off. Its first transaction then has no previous commit in `source.sequence`, which is a gap too. Such a change used to count
as the start of a replay, and discarded the queued ones; its commit time now tells them apart.

**What remains (L929).** If that first transaction changes only other tables, no record of the source's topics shows the loss until a snapshot's row arrives. BEGIN and END records do not name the previous commit.
`DebeziumReplayTest.reportsALostPositionBeforeATransactionOnOtherTables` is the expected failure.

**Cost.** A snapshot that had ended and is repeated, as after a crash of Connect within its first minute, is now a gap even if nothing was deleted.

**Test.** `TransactionAssemblerTest.appliesOneLogEquallyInAnyInterleaving` reads one generated log in several orders, with restarts. `-Dlockstep.seedCount` sets the number of logs.
