# R62: a backfill of expensive rows fails without a fan-out

**Found by** an independent model-run test of the workers. A view with 16 numeric powers a row was maintained under small transactions, but `CREATE` could not build it over 1,500 rows.

**Cause.** The rest of [R38](R38-backfill-suspends-linear-view.md): the first step has 1,024 rows whatever they cost, and `WorkLimiter` allows each 500 µs.

**Fix.** R38, R62, R63 and R64 have one cause: rows are chosen by their number before anything is known of their cost, and then judged by CPU time. `ExpensiveCalls` counts the functions in a plan that can take
a thousand times as long as a usual row. A backfill with one starts with one row, and grows by its measurements. It is never done at once, unless its tables are empty.

| Option | Verdict |
|---|---|
| A larger allowance for the first step | It stalls all views for as long as 1,024 rows take. |
| End a step when its charged work passes a bound | The charges depend on chunk boundaries and compiled code, so replicas would read different rows. |
| Fail the step and rebuild the view more slowly | It expires the cursors of the existing views that the backfill moves. |

**Cost.** Such a `CREATE` on a small table takes 10 to 20 timestamps instead of one. The activation timestamp is part of the semantics, so this applies from revision 3.

**Test.** `SuspendedViewTest.backfillsRowsThatTakeMillisecondsEach`.
