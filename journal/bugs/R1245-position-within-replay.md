# R1245: a position within a replay is no start for another source (narrowed)

**Found by** an independent model-run test of the fixes of the Debezium source.

**How it shows.** A source was dropped while Debezium's replay was still arriving, and created again with its `position` as `start_offsets`. The new source reported a gap, and its tables were unavailable.

**Cause,** by reading. A source passes repetitions in each partition independently, and tells them by the commit LSN that it has saved. `position` had only the offsets. If the transaction topic's is the later one,
the changes in between lack their commits, which is the gap. If it is the earlier one, the source waits for changes that it has omitted. If both agree, it applies the rest of the replay,
which is what remains of [W1066](W1066-replay-before-start-offsets.md).

**Fix.** While the tables are available, `position` ends with `commit=LSN:TIME:RESTART:CHECKSUM` (`AppliedCommit`). A source with that item in `start_offsets` begins with that commit as its last applied one, so the code that
passes repetitions in a running source does so here too. Two siblings go with it. The new source now reports a restored upstream or a lost position right after its offsets as a gap. And `RESTART` tells it
that Debezium may have renumbered the next transaction ([W290](W290-debezium-renumbers-a-transaction.md)).

The first version had no checksum, and caused [W1560](W1560-commit-item-passes-added-table.md). The item is absent at a gap, since the new source would pass the uncounted changes that the gap names, and within a snapshot or a partly applied transaction.

**Rejected,** by reasoning. The records before the offsets do not say how far the first source had come, since it discards the queued originals at a replay. Saving no offset during a replay
would make every restart read it again, and let retention delete the record that verifies the position.

**Cost.** `position` has another item, which earlier releases refuse.

**What remains.** Offsets without the item, as those of 0.2.0 or of a source at a gap, have the bug, since no record says how far that source had come. `continuesAtStartOffsetsWithoutACommitWithinAReplay` is the expected failure.

**Test.** `DebeziumReplayTest.continuesAtStartOffsetsWithinAReplay`, `continuesAtStartOffsetsWithinARenumberedTransaction` and `reportsALostPositionAfterStartOffsets`. With Debezium 3.7.1, a source was created again three times
within replays of 6,000 transactions; every strict read had an upstream commit, and none an earlier one.
