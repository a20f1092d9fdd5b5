# W991: the rows of a read-only incremental snapshot can be newer than the stream

**Found by** an independent model-run test of the connectors' fixes. 0.2.0 has it too.

**How it showed.** With `read.only=true`, 9% of the strict reads of a sum over transfers were wrong. Snapshots with a signal table were right.

**Cause.** Debezium sends a chunk at once if no transaction ended while it read, even if its stream lags. The row's `source.sequence` is that of the stream, and nothing in the row marks the snapshot as read-only.

**Fix.** The transaction topic tells the two kinds apart. With a signal table, a chunk lies within a transaction that changes one row of that table, and follows another such transaction. An incremental row now waits
for the commit of its transaction, and `SignalWindows` checks that. Any other row is a gap. After `ACCEPT GAP`, the tables stay unavailable until the source has applied all that the topics hold, as for a blocking snapshot.

**A wrong guess.** The closing signal alone seemed enough. But the first read-only chunk lies within the transaction of its request, which is a row of the signal table too.

**Rejected,** by reasoning. Letting a row fill only an absent key would break backfills, and still show early inserts. Merging transactions until a commit is later than the row's event would compare two clocks,
and never end under a long snapshot.

**What cannot be fixed.** If a read-only chunk lies within a single-row transaction of an omitted table that has had another, the source's topics have the same records as for a signal table with that name. Its rows are applied,
and the first chunk that lies elsewhere is the gap. The same holds for a chunk whose transaction was applied before the source's last restart.

**Cost.** Each read-only snapshot is a gap. On an idle upstream, its rows wait for the next transaction.

**Test.** `DebeziumReplayTest.hidesTheTablesUntilTheStreamHasReachedAChunkWithoutSignals` and `appliesAChunkWhoseSignalARestartHasOmitted`. `showsNoEarlyRowBetweenSingleChangesOfAnOmittedTable` is the expected failure.
The other tests' chunks had no signals, unlike Debezium's, and have got them.
