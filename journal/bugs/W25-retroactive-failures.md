# W25: a view's failure changed published output

**Found by** an independent model-run test of the documented limits. Workers restarted with a smaller heap and suspended a view at a timestamp that they had published. One cursor
then gave that timestamp's rows before the restart, and `limit_exceeded` after it.

**Cause.** Checksums leave out suspended views, so the replay contradicted nothing. A silent replica and a pending layout's own failure have the same effect.

**Fix.** The arbiter marks a failure as retroactive unless it can exclude that the timestamp was published: all replicas of a serving group have proposed it, and
the coordinator has seen the same replicas running since before it was issued. Shards put the mark into their output until the failure's control record, from which
on all replicas and layouts agree. A feed of that view ends with `cursor_expired` before a marked timestamp, live or in the history.

| Option | Verdict |
|---|---|
| Discard all cursors, as after a checksum mismatch | Ends the feeds of every other view. |
| A discarded timestamp for each view in the topology | The arbiter does not know the bound: the serving layout publishes rows until the switch. A gateway would also have to learn it before the output. |
| Compare with the seal only | The seal is up to a second old, and older on a large cluster. |

**Cost.** The mark is conservative. A view that is suspended while its group is degraded, just after a restart or an election, or by an upgrade, ends its feeds instead of
being named under `errors`. `AS OF` a marked timestamp still fails with `limit_exceeded`. The stored cause's boolean became a byte of flags, of which earlier data has only the first.

**Tests.** `FinalityTest.marksTheTimestampsAtWhichAReplayWithLowerLimitsFailsAPublishedView`, `marksNoTimestampIfAllReplicasMeetTheLimitAtANewOne` and
`finishesDrainWhileAViewOverTheLimitIsRebuilt`; `FeedIsolationTest.deliversNoFailureAtATimestampThatMayHaveBeenPublishedWithRows`.
