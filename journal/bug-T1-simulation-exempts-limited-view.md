# T1: the simulation exempted its limited view, and CI never ran seed 293

**Found by** an independent model-run review of the documents and the tests' history.

**Cause.** The view that exceeds some workers' limits was dropped before the checks that drains end and groups settle, because the product failed them with it.

**Fix, in part.** CI runs seed 293, and drains must end while that view exists; see [H22](bug-H22-rescaling-restarts-without-bound.md). The check that every worker serves, and the `AS OF` check, still exempt the view.

**Tests.** `RescalingSimulationTest.finishesADrainUnderLowLimits`. `UndersizedWorkerTest.keepsTwoReplicasWithoutASpare` is expected to fail for the remaining cause.
