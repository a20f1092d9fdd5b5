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

**Each lost worker ended the attempt.** A replacement cannot join a pending layout, because its neighbors have discarded the acknowledged messages and no checkpoint is taken. The failed replica now leaves
the layout, and its group is repaired after the switch. Without a worker for that, growth would leave a group with one replica where the old layout had two, so the first such attempt still ends.
A group that has lost a replica suspends no view by itself, since the limit may be only that worker's.

**Each attempt ended after 5 minutes,** so a cluster that needs longer to restore could never be rescaled. The reason was that the log deleted unlisted blobs after 10 minutes, but the garbage fence no longer passes
a record that no checkpoint covers. `RescalingProgress` ends an attempt only after 5 minutes without progress. Doubling the timeout was rejected: a layout that can never catch up would suspend checkpoints for ever longer.

**With one replica, one small worker stopped all growth,** because only a peer's success marked a worker as undersized. There the serving layout's success now does, and growth leaves the worker out
while it is marked. The cluster grows onto the other new workers, and tries the small one once a minute instead of after each checkpoint. Test: `UndersizedWorkerTest.growsWithoutItWithOneReplica`.

**Cost.** A long attempt retains its input, and makes writes wait once the records reach 256 MB. It also took no checkpoint, until [R69](R69-rescaling-takes-no-checkpoint.md). Growth with one undersized worker now succeeds, and that worker's group has one usable replica.

**Not fixed.**

- An undersized worker without a successor. Neighbors take the first copy of each message, so a replica must compute every view. The only alternative is to suspend a view that its peer can compute, which
  the documents rule out. The same holds for draining its last adequate peer, and for making it a group's only replica.
  Expected failures in `UndersizedWorkerTest`: `keepsTwoReplicasWithoutASpare`, `drainsTheLastWorkerThatComputesTheViewWithoutASuccessor` and `growsOntoItWithOneReplica`.
  An attempt let a worker whose failure was rejected raise `max_operator_heap` from 40% to 80% of its heap. On real processes, with heaps of 256 MB and 1 GB and repeated transactions of 45 MB of output,
  the small worker gave up its replica once and then ended with an `OutOfMemoryError`. The limit is no mere margin, so that was not kept.
- A layout that is slower than the input could take over only by stalling the output or refusing writes for as long as it serves, which is worse than the old layout serving on. Expected failure:
  `InterruptedRescalingTest.finishesWithWorkersThatAreSlowerThanTheInput`. Spacing the timestamps during the attempt was tried in that test. At 240 ms, within the promise of an event every 250 ms,
  the growth had not ended after 400 s. At 1 s it ended after 14 s, and both new workers were stragglers 90 s later. Neither was kept.
- Two layouts that together exceed a worker's heap (`SharedHeapBudgetTest.keepsThePendingLayout`). An attempt let a worker's layouts take turns, so that only one is within a step. That test then passed, at a longest stall of 121 ms
  instead of 42. But a pause of the added worker stalled the serving layout for 10 s instead of 42 ms, and with several serving groups two workers could each wait for the other's layout. It was not kept.

**Tests.** `FinalityTest.finishesDrainWhileAViewOverTheLimitIsRebuilt`, `InterruptedRescalingTest`, and `LongRescalingTest` for the blobs of an attempt that exceeds the retention. For the simulation, see [T1](T1-simulation-exempts-limited-view.md).
