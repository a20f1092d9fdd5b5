# H22: a rescaling restarted without bound

**Found by** the simulation: rescaling seed 293 drained 15 groups to 14 under low limits, while a client kept refreshing a view that only the pending layout could not compute.

**Cause.** Each such failure suspended the view and restarted the rescaling, and the next `REFRESH` undid the suspension. A stale replica of the serving layout also ended each attempt.

**Fix.** From the third attempt on, the failure is committed for the pending generation only, and logged after the switch. A failure's id starts with its generation, so no record of the serving
layout logs it, and both layouts build the same graphs. A stale replica waits for the end of the attempt.

| Option | Verdict |
|---|---|
| Hold back DDL until the switch | Converges, but it is the fence that control records removed. |
| Commit the failure for both layouts at its own timestamp | Serving replicas would hear of it many plans later, each at another one, and could disagree on which later views inherit it. |
| Stop the view early in the pending layout, and log it for both | The same disagreement between the layouts, which then plan different backfills. |

The first two attempts are unchanged, because a failure that reaches back also ends the feeds that name other views beside the failed one.

**An undersized worker** was found in the same simulation. Its limits are too low for a view that its peer computes, so it restored checkpoints for ever beside an idle spare, and kept a cluster from growing.
After the second such failure in 10 minutes, the coordinator prefers other workers for 60 s (`WorkerHealth.recordLimitFailure`). Excluding it outright failed rescaling seed 0: a worker that
met a limit only at a few timestamps then delayed a growth that needed it. Test: `UndersizedWorkerTest`.

**Not fixed.** Without another worker, its group keeps one usable replica; the only alternative is to suspend a view that the peer can compute. A rescaling also starts again after each loss of a worker,
and after 5 minutes without catching up. `UnattendedRecoveryTest.continuesARescalingThatLosesOneReplica` is the expected failure for a loss.

**The simulation (T1)** now runs seed 293 in CI, and requires every drain to finish while the limited view still exists. It still drops that view before it requires every worker to serve, and exempts
it from the `AS OF` window, because a rebuilt view has lost its earlier rows.

**Test.** `FinalityTest.finishesDrainWhileAViewOverTheLimitIsRebuilt`.
