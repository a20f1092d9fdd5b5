# R65: a pending layout's heap suspends a view of the serving layout

**Not fixed.**

**Found by** an independent model-run test of the workers, which reran the case of [R45](bug-R45-growth-with-one-replica-suspends-view.md) after its fix.

**How it showed.** With `--replicas 1`, one worker of 1 GB maintained a view under large updates. Adding a second worker suspended it in 5 of 5 runs, whether that had 256 MB or 1 GB.
One run with two replicas did not show it, though nothing in the code excludes that.

**Cause.** During a rescaling a worker runs both layouts, and they charge one `HeapBudget`. A shard that finds it overdrawn fails its own largest operator. If that shard is a
serving one, the coordinator cannot tell the failure from that of a view that is too large, and commits it.

**Fixes that were considered.** None was implemented.

| Change | Why not |
|---|---|
| Reject the serving replica's failure and end the attempt | That replica has lost the operator's state, so all workers roll back to a checkpoint from before the rescaling. Each attempt would repeat that, and so would stall all views. |
| Leave the pending layout's bytes out of the serving one's limit | Each layout may use 40% of the heap and a quarter more as overdraft, so both together could exhaust the heap and end the worker. |
| Fail the pending layout's operators first | They release their heap only between their own steps, on other threads. The serving shard would have to wait for that inside an operator. |
| Reserve the serving layout's recent peak | The pending layout then fails in every attempt, so a cluster could not grow when its views need that most. With two replicas the second attempt suspends the view anyway. |

**Test.** `SharedHeapBudgetTest` is expected to fail.
