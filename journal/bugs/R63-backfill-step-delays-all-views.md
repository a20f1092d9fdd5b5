# R63: one backfill step delays all views for seconds

**Found by** an independent model-run test of the workers. When 60,000 rows with 4 numeric powers followed 500,000 that the filter rejects, reads of another view waited for 6 to 10 s.

**Cause.** The step grows to 32,768 rows over the cheap rows. Since the fix for R38, `WorkLimiter` allows such a step 16 s; before it, the `CREATE` failed.

**Fix.** Only a table without a key is read in insertion order; elsewhere the earlier rows are a sample of the later ones. For such a table the pacer proposes no more rows than would take half a second if all needed the plan's
[expensive calls](R62-backfill-of-expensive-rows-fails.md). The size is logged, so no semantics change. Reading the chunks in a shuffled order was rejected, because it changes the stored cursors.

The reported stall fell to 1.3 s. Counting each text call like a numeric one would cap an ordinary view with 8 `replace` calls at 1,024 rows a step, so they count as one.

**Not fixed.** Functions of very large texts that follow small ones, since the plan does not show their cost. Expected failure: `BackfillPacerTest.keepsStepsShortWhenLargeValuesFollowSmallOnes`.

**Cost.** Where most rows skip the numeric calls, the backfill takes 4 to 32 times as many steps, and with text calls up to 4 times. The bound is never below 1,024 rows, so with more than 8 calls a step can exceed half a second.

**Test.** `BackfillPacerTest.keepsStepsShortWhenExpensiveRowsFollowCheapOnes`.
