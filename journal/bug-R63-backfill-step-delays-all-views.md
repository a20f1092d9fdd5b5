# R63: one backfill step delays all views for seconds

**Found by** an independent model-run test of the workers. When 60,000 rows with 4 numeric powers followed 500,000 that the filter rejects, reads of another view waited for 6 to 10 s.

**Cause.** The step grows to 32,768 rows over the cheap rows. Since the fix for R38, `WorkLimiter` allows such a step 16 s; before it, the `CREATE` failed.

**Not fixed, and not attempted.** A step's size is logged before its rows are read, so pacing by the rows that reach an operator needs new semantics. R38's fix stays, because without it such a view could never be built.

**Test.** `BackfillPacerTest.keepsStepsShortWhenExpensiveRowsFollowCheapOnes` is expected to fail.
