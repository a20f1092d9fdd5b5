# W1561: an interrupted blocking snapshot still counts as ended

**Found by** an independent model-run test of the fixes of the Debezium source, with Debezium 3.7.1. It was a rest of [W1321](W1321-interrupted-blocking-snapshot-ends.md).

**How it showed.** The table was available with 860 or 140 of 20,000 rows, if the snapshot followed an accepted loss of records, or if a snapshot of another table followed it.

**Cause.** A later snapshot kept the mark of that loss, and reset the stage of every table.

**Fix.** `SnapshotTracker.startLaterSnapshot` clears the mark, and keeps a table unfinished until a snapshot has its last row.

**Cost.** If the loss did include the later snapshot's last row, that snapshot must be repeated. An unfinished table that has since become empty needs a row for that.

**Test.** `DebeziumReplayTest.endsAnInterruptedBlockingSnapshotOnlyWithAnotherOfItsTable`.
