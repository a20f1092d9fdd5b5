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

**Not fixed.** A worker whose limits are too low for a view that its peer computes never serves, and one such new worker keeps the cluster from growing.

**Test.** `FinalityTest.finishesDrainWhileAViewOverTheLimitIsRebuilt`.
