# W991: the rows of a read-only incremental snapshot can be newer than the stream (open)

**Found by** an independent model-run test of the connectors' fixes. 0.2.0 has it too.

**How it showed.** With `read.only=true`, 9% of the strict reads of a sum over transfers were wrong. Snapshots with a signal table were right.

**Cause.** Debezium sends a chunk at once if no transaction ended while it read, even if its stream lags. The row's `source.sequence` is that of the stream, and nothing marks the snapshot as read-only.

**Fix, in part.** The confirmation without which no Debezium source runs now names the requirement.

**Rejected,** by reasoning. Letting a row fill only an absent key would break backfills, and still show early inserts. Hiding the tables needs an end of the snapshot, which no record marks. Merging transactions until
a commit is later than the row's event would compare two clocks, and never end under a long snapshot.

**Test.** `DebeziumReplayTest.showsNoIncrementalRowThatIsNewerThanTheStream`, an expected failure.
