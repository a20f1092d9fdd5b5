# R205: a replay beyond a partition's queue is never reached (open)

**How it shows.** Debezium loses one record, delivers more than the partition's share of 64 MiB, and then replays. The source waits before that transaction, and says so.

**Cause.** The lost change is in the replay, which a full queue keeps the source from reading.

**Not fixed.** By reasoning, discarding the queue's later changes in order to read on is safe only if the replay repeats them in that partition. With several partitions, nothing shows that the change is lost and not
delayed. With one, a [renumbered transaction](W290-debezium-renumbers-a-transaction.md) among the discarded changes would be applied without its uncounted part, which turns a stop into a loss. A second reader that
only searches for the replay would be sound, but is a new mechanism.

**Test.** `DebeziumReplayTest.findsALostChangeInAReplayBeyondTheQueue`, an expected failure.
