# H41: a drain waited for ever for an undersized worker

**Found by** CI: seed 15 of `EngineSimulationTest` at 3bb7b348 timed out waiting for a drain. The group had the draining worker and two undersized ones.

**Cause.** A regression from 428d40e1, the fix for [H22](H22-rescaling-restarts-without-bound.md)'s undersized worker. `GroupRepair` counted an undersized worker as a replica when it looked for a successor and none
was adequate, but never when it decided whether the replaced worker could leave. The `Rescaler` counted it too, so the cluster did not shrink either. For the same reason a group
kept an undersized worker and its equally undersized successor, which a drain in another group could then not use.

**Fix.** If a group needs undersized workers to reach the replica count, its draining and its surplus undersized workers leave as soon as all adequate replicas, and at least one replica, have caught up.
A straggler stays, because it may be the only one that computes the view.

**Cost.** This fix also released the last worker that could compute a view, which suspended it. [R68](R68-drain-suspends-view.md) undid that part, so such a drain waits for an adequate worker. The README lists this under H22.

**Tests.** In `UndersizedWorkerTest`: `finishesADrainWhenItIsTheOnlySuccessor` and `releasesASuccessorThatIsUndersizedToo`. Both fail without the fix.
With only the fix applied to 3bb7b348, seed 15 has the same layouts until the draining worker leaves, and passes.
