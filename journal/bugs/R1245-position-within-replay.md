# R1245: a position within a replay is no start for another source (open)

**Found by** an independent model-run test of the fixes of the Debezium source.

**How it shows.** A source was dropped while Debezium's replay was still arriving, and created again with its `position` as `start_offsets`. The new source reported a gap, and its tables were unavailable.

**Cause,** by reading. A source passes repetitions in each partition independently, and tells them by the commit LSN that it has saved. `position` has only the offsets. If the transaction topic's is the later one,
the changes in between lack their commits, which is the gap. If it is the earlier one, the source waits for changes that it has omitted. If both agree, it applies the rest of the replay,
which is what remains of [W1066](W1066-replay-before-start-offsets.md).

**Not fixed.** The records before the offsets do not say how far the first source had come, since it discards the queued originals at a replay. Passing all that they include would lose those transactions.
A fix must add the commit LSN to `position`, or save no offset until the replay has reached a new transaction. Neither was tried. The manual now says to wait for a position that no longer changes.

**Test.** `DebeziumReplayTest.continuesAtStartOffsetsWithinAReplay`, an expected failure.
