# W5: after REFRESH, a view read as empty

**Found by** an independent model-run test of the workers. Two suspended views shared a sink. The second `REFRESH` left its view without an error and without rows.

**Cause.** A suspended view reads from an empty table. Only a sink that started to publish registered its views' real sources, and the first `REFRESH` had already started the shared one.

**Fix.** `PlanManager.switchPlan` registers the source of every rebuilt view. The stored state was right, so a restart repairs an affected cluster.

**Test.** `ViewRefreshTest.restoresEachViewOfASharedSink`.
