# W1066: a source with `start_offsets` applies a replay of the transactions before them

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** Strict reads saw sums that no upstream commit had, until the replay had ended. If the source had applied a transaction first, the replay could be a false gap instead.

**Cause.** The new source had no commit LSN with which to recognize repetitions.

**Fix.** It saves the first END record that it reads. The changes of a transaction with a lower LSN and no later commit time are counted, but not written. If `start_offsets` lie within a replay, no later record shows how far the original had come.

**Test.** `DebeziumReplayTest.appliesNoReplayOfTheTransactionsBeforeStartOffsets`.
