# R38: a backfill suspended a healthy linear view

**Found by** an independent model-run test of the engine's fixes. A view with one `power` for each of this year's rows was suspended when another `CREATE` moved it, and neither `REFRESH` nor `CREATE` could build it.

**Cause.** The pacer grew the step to 32,768 rows over the old rows, which the filter rejects. The limiter assumed that a step is paced, and allowed its rows 10 µs each.

**Fix.** The rows of a step get the 500 µs of live rows. A backfill of only constants gets none, because a large `generate_series` would stall all views; see [R2](R2-healthy-views-suspended.md).

**Cost.** The step that reached the expensive rows delayed all views for seconds, which was [R63](R63-backfill-step-delays-all-views.md).

**An expensive fan-out** of few rows failed in the first step. Since [R62](R62-backfill-of-expensive-rows-fails.md) such a backfill starts with one row.

**Not fixed.**

- A row that takes 50 ms or more. A step reads a range of hashes, so the smallest one has several rows now and then; 300 rows with 3,600 powers each still failed after that fix. Exempting such steps would
  delay every timestamp of all views by a second for as long as the backfill runs.
- Plain functions of very large values, whose cost the plan does not show. Starting every backfill with one row would make each `CREATE` on a small table take about 15 timestamps instead of one.

**Tests.** In `SuspendedViewTest`: `backfillsExpensiveRowsThatFollowCheapOnes` and `backfillsAnExpensiveFanOutOfFewRows`. `backfillsRowsWhoseFanOutTakesASecondEach` and `backfillsPlainFunctionsOfLargeTexts` are expected to fail.
