# R62: a backfill of expensive rows fails without a fan-out

**Found by** an independent model-run test of the workers. A view with 16 numeric powers a row was maintained under small transactions, but `CREATE` could not build it over 1,500 rows.

**Cause.** The rest of [R38](bug-R38-backfill-suspends-linear-view.md): the first step has 1,024 rows whatever they cost, and `WorkLimiter` allows each 500 µs.

**Not fixed, and not attempted.** A smaller first step changes the logged semantics, and a larger allowance lengthens the stall of [R63](bug-R63-backfill-step-delays-all-views.md).

**Test.** `SuspendedViewTest.backfillsRowsThatTakeMillisecondsEach` is expected to fail.
