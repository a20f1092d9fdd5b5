# R867: a promotion discards a RESUME that has not reached its target

**Found by** an independent model-run test of the fix of W430, which caused it.

**How it showed.** A restored cluster's sink went from `retrying` to `paused` at a switchover.

**Cause.** With predecessors, the time of the last `RESUME` counted for no other owner.

**Fix.** The first promotion keeps that time in an option of its own, which counts against the owners that are no predecessors.

**Test.** `ClusterCopyTest.takesOnlyTheTablesOfItsOldPrimaryAfterAPromotion`.
