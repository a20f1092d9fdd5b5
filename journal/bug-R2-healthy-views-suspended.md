# R2: healthy views were suspended by a settlement or by their own replacement

**Found by** independent model-run tests of the workers and of client histories.

| Symptom | Cause | Fix |
|---|---|---|
| One settlement suspended a view with `power`, and a plain sum beside it | Any operator that took over 10 µs a row counted as not linear. | The allowance is 500 µs for each row that an operator handles. |
| A view that was replaced in a slow timestamp was "being dropped", and earlier reads failed with `42P01` | Workers interrupted the dropped view's operators, which its successor shared. | They interrupt a view only if the dropping change creates none. |
| DDL moved a view onto an operator that had just stopped, and it stayed suspended | It inherited the cause. | Such a view gets a cause that the gateways rebuild automatically. |

The first fix exempted all linear operators, and let any later `CREATE` cancel an interruption. `ExpensiveSqlIT` then failed with a stall of 243 s: its views apply functions to texts of megabytes
while other connections create and drop views. With 500 µs for all rows it still stalled for 140 s, in the backfill of a `generate_series`, which is emitted in one timestamp. A limit on the total time would have suspended a view for a large enough settlement.

**Cost.** One timestamp with expensive linear work delays all views for as long as it takes. A replacement waits for the old view's timestamp to end.

**Tests.** `SuspendedViewTest.keepsViewWithExpensiveLinearWorkInOneLargeTransaction`, `suspendsViewWhoseExpressionTakesMillisecondsForEachRow` and `PlanChangeTest.replacesViewDuringItsSlowTimestamp`.

A `CREATE` that failed at a work limit also suspended the views whose aggregate it would have shared; see
[the planner's bounds on merging](bug-H2-exception-in-plan-change.md).

A new view can still exceed a state limit in an operator that it would share, as a member of a family does. The gateway that drops it
now rebuilds the other suspended views in the same change (`FailedCreateTest`), but their cursors expire, which is an expected failure
there. Failing only the new view would restart the backfill without end, because the logged plan needs that operator for the others too.
After a transaction with several statements nothing drops the new view, so the existing ones stay suspended, which is a second expected failure there.

An untried fix: fail only the new view at first, and pause the restarted backfill for a few seconds, in which the gateway drops that view and so restores the old plan. It needs
failures of views that are not active yet to reach the gateways, and does not cover a failure in the activating timestamp or a transaction.
