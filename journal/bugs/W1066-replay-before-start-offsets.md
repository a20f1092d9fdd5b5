# W1066: a source with `start_offsets` applies a replay of the transactions before them

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** Strict reads saw sums that no upstream commit had, until the replay had ended. If the source had applied a transaction first, the replay could be a false gap instead.

**Cause.** The new source had no commit LSN with which to recognize repetitions.

**Fix.** It saves the first END record that it reads. `FirstCommit` passes each commit with a lower LSN and no later commit time, and each change of such a transaction that was sent after that record. If `start_offsets` lie within a replay, no later record shows how far the original had come: that is [R1245](R1245-position-within-replay.md), whose fix replaces this one for a source's `position`.

**A failed attempt** opened those transactions, and counted their changes without writing them. A stopped source passes a replay in its tables' topics, so its position can omit those changes, and its successor waited for good. It also caused [L1241](L1241-start-offsets-drop-uncounted-changes.md).

**Test.** `DebeziumReplayTest.appliesNoReplayOfTheTransactionsBeforeStartOffsets`.
