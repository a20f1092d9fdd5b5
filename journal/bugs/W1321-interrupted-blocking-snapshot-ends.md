# W1321: an interrupted blocking snapshot counts as ended

**Found by** an independent model-run test of the Kafka connectors. The fix of R1075 caused it.

**How it showed.** Kafka Connect was killed within a blocking snapshot, which Debezium 3.7.1 does not resume. After `ACCEPT GAP`, the table was available with 325 of 20,000 rows.

**Cause.** After any accepted gap, the next transaction stood for the snapshot's last row. A later snapshot always begins with a gap, although no record is lost.

**Fix.** Only a gap that names lost records has that effect.

**Cost.** After such an interruption, the tables stay unavailable until another snapshot has ended.

**Test.** `SnapshotEndTest.endsAtTheFirstTransactionOnlyAfterAGapWithLostRecords`. Its earlier form used a gap without lost records, and so expected this bug.
`KafkaFormatsIT.hidesAnInterruptedSnapshotAfterAGapWithoutLostRecords` covers the reader's decision.
