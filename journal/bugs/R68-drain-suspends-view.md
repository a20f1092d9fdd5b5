# R68: a drain suspended a view

**Found by** an independent model-run test of the workers, which compared the documents with those of an earlier build.

**How it showed.** When only undersized workers remained in a group, the drain of its last adequate worker ended, the workers rolled back, and a healthy view was suspended. Build 5d6bf181 kept that worker.

**Cause.** A regression from [H41](H41-drain-waits-for-undersized-worker.md)'s fix, which released a draining worker as soon as any replica had caught up once.

**Fix.** `GroupRepair` keeps a draining worker that is alive and adequate while all others in its group are undersized. `cluster drain` prints the reason and keeps waiting. Refusing the drain was
rejected, because it ends by itself once a larger worker starts or the large writes pause for a minute.

A shrink had the same flaw since before 5d6bf181: from its second attempt on, one undersized replica of the new layout suspended a view that its peer computed. `FailureArbiter` now awaits the peer, as in a growth.
Test: `FinalityTest.finishesDrainWithoutSuspendingAViewThatOneReplicaComputes`.

**Cost.** That drain waits, which the README lists under [H22](H22-rescaling-restarts-without-bound.md). A shrink in which no replica of a new group can compute a view still suspends it, as on 5d6bf181.

**Tests.** `UndersizedWorkerTest.drainsTheLastWorkerThatComputesTheViewOnceItHasASuccessor` replaces the test that expected the suspension. The simulation required every drain to end while its limited view exists,
which only that suspension could achieve. It now accepts a drain that the status reports as blocked if every other worker of the group has lower limits, and still requires its end after the view's drop.

**Still open.** The expected failure of the shrink is `FinalityTest.suspendsNoViewThatOnlyTheLargerLayoutComputes`. The remaining workers cannot compute the view within their limits, so it
survives only if the drain does not end. `finishesDrainWhileAViewOverTheLimitIsRebuilt` has the same cluster and writes, and requires that end, so the two tests cannot both pass.
