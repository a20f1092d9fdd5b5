# R65: a pending layout's heap suspends a view of the serving layout

**Found by** an independent model-run test of the workers, which reran the case of [R45](R45-growth-with-one-replica-suspends-view.md) after its fix.

**How it showed.** With `--replicas 1`, one worker of 1 GB maintained a view under large updates. Adding a second worker suspended it in 5 of 5 runs, whether that had 256 MB or 1 GB.
One run with two replicas did not show it, though nothing in the code excludes that.

**Cause.** During a rescaling a worker runs both layouts, and they charge one `HeapBudget`. A shard that finds it overdrawn fails its own largest operator. If that shard is a
serving one, the coordinator cannot tell the failure from that of a view that is too large, and commits it.

**Fix.** Each replica charges an account of its own, so an operator fails only if its layout alone exceeds the limit. When the accounts together pass the limit and its overdraft, the worker closes the replica
that is not serving and revokes its account, which stops a running stage at its next allocation. That replica proposes nothing, and counts as lost. The serving shard never waits.

| Rejected | Why |
|---|---|
| Reject the serving replica's failure and end the attempt | That replica has lost the operator's state, so all workers roll back in each attempt. |
| Separate accounts alone | Both together could take the whole heap and end the worker. |
| Reserve the serving layout's recent peak | The pending layout then fails in every attempt, so a cluster could not grow when its views need that most. |

**Cost.** The heap passes the overdraft by what is allocated until the event loop has closed the replica. If the layouts keep colliding, the rescaling ends only after the large writes pause,
which the README lists under [H22](H22-rescaling-restarts-without-bound.md). The reported case with equal workers grew in its first attempt.

**Test.** `SharedHeapBudgetTest.suspendsNoViewThatFitsEachLayoutAlone`; `keepsThePendingLayout` is expected to fail.
