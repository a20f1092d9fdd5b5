# R122: timestamps wait while a join reads old rows (open)

**Found by** the measurements of [immutable runs](../immutable-runs.md). The first 20,000 lookups in a join that had had few took 2.2 s.

**Cause.** A join's old rows are in runs on disk or on the log nodes, and a timestamp is published only when all views of its pool have computed it.

**Not fixed, and not tried.** Publishing the other views first would show a transaction in some views only. Shorter waits need prefetching or a larger cache, which is speed work.

**Test.** `OffloadedStateTest.publishesOtherViewsWhileAJoinReadsOldRowsFromLogNodes`, an expected failure.
