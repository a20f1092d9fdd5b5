# R38: a backfill suspended a healthy linear view

**Found by** an independent model-run test of the engine's fixes. A view with one `power` for each of this year's rows was suspended when another `CREATE` moved it, and neither `REFRESH` nor `CREATE` could build it.

**Cause.** The pacer grew the step to 32,768 rows over the old rows, which the filter rejects. The limiter assumed that a step is paced, and allowed its rows 10 µs each.

**Fix.** The rows of a step get the 500 µs of live rows. A backfill of only constants gets none, because a large `generate_series` would stall all views; see [R2](bug-R2-healthy-views-suspended.md).

**Cost.** The step that reaches the expensive rows delays all views, by about 3 s for `power` and by 16 s at most for each shard whose rows meet on one.

**Not fixed.** A few rows with a large and expensive fan-out. The first step is fixed by the logged semantics, and an allowance for every pair would let one `CREATE` stall all views for minutes.

**Tests.** `SuspendedViewTest.backfillsExpensiveRowsThatFollowCheapOnes`; `backfillsAnExpensiveFanOutOfFewRows` is expected to fail.
