# R45: with one replica, adding a worker suspended a healthy view

**Found by** an independent model-run test of client histories, which added a worker with a quarter of the heap, or with the same heap, under a view that needs most of it.

**Cause.** Without a drain, a pending layout's failure counts once all replicas of the group have proposed it. A group of one met that condition alone.

**Partial fix.** A pending replica without a peer suspends nothing unless a worker is draining. The attempt ends, and the next starts from a newer checkpoint.

**Cost.** The cluster does not grow until the new layout can compute the view, and keeps trying; see [H22](H22-rescaling-restarts-without-bound.md).

**Not fixed.** The case that first showed the bug still suspends the view, with either heap size, through a second cause:
[R65](R65-layouts-share-heap-budget.md). The fix covers only the limits that the pending layout meets. Its test uses a limit that the layouts do not share.

**Test.** `UndersizedWorkerTest.suspendsNoViewForGrowthWithOneReplica`.
