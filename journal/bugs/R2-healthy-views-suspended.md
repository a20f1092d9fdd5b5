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
[the planner's bounds on merging](H2-exception-in-plan-change.md).

## A state limit in a shared operator

A new view can still exceed a state limit in an operator that it would share, as a member of a family does. The failure named all views of that operator, although the existing ones
still ran on their old operators.

**Fix, in part.** A failure of a backfill's operator names only the new views, and the output reports them before they are active. The backfill restarts, because the logged plan needs that operator
for the others too, but shard 0 proposes no step for 5 s. In that time the statement drops its view, which restores the old plan. If it does not, the second failure has no new view and names all, so the
restarts end. The gateway that drops a view rebuilds those that were suspended with it. No stored format changes.

**Cost.** A transaction with several statements whose view fails takes up to 5 s and a second backfill longer.

**Tests.** `FailedBackfillTest`, `ShardTest.suspendsAnExistingViewOnlyIfTheNewViewOfTheirFailedBackfillRemains` and `FailedCreateTest`.

**Not fixed,** with two expected failures in `FailedCreateTest`:

- A failure in a timestamp that may activate the plan, which is the first or the last. The activation is a function of the log, and replicas hear of a failure at different times, so it cannot be canceled.
- After a transaction with several statements nothing drops the new view. Planning it apart from its family needs a mark in the stored catalog, and was not tried.
