# R45: with one replica, adding a worker suspended a healthy view

**Found by** an independent model-run test of client histories, which added a worker with a quarter of the heap, or with the same heap, under a view that needs most of it.

**Cause.** Without a drain, a pending layout's failure counts once all replicas of the group have proposed it. A group of one met that condition alone.

**Fix.** A pending replica without a peer suspends nothing unless a worker is draining. The attempt ends, and the next starts from a newer checkpoint.

**Cost.** The cluster does not grow until the new layout can compute the view, and keeps trying; see [H22](bug-H22-rescaling-restarts-without-bound.md).
A worker's two layouts still share one heap budget, so by reading the serving one could meet the limit first. One run with equal heaps did not show that.

**Test.** `UndersizedWorkerTest.suspendsNoViewForGrowthWithOneReplica`.
