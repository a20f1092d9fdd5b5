# W8: a bound on `rank()` over tied rows lost rows

**Found by** an independent model-run comparison of views with PostgreSQL, from reading the planner.

**How it showed.** `rank() = 1` over a `DISTINCT ON` with ties returned no row. So did `FETCH FIRST ... WITH TIES` over a `LIMIT`,
and a `WITH` query with a `LIMIT` that a subquery under `CASE` read again.

**Cause.** A top-k or window breaks ties on the columns that it has. `limitPeerRanks` planned the window's input twice with
different columns and joined the two results, which had kept different rows. `SubqueryGuard` copied a shared subplan with the same
effect, because `LogicalPlans.mapExpressions` rebuilt every node.

**Fix.** `limitPeerRanks` leaves an input with a top-k or a window alone. `mapExpressions` returns the node itself if no
expression changes, so no caller copies an uncorrelated subplan.

**Cost.** Such a rank is maintained for all rows of its partition, instead of the leading ones.

**Tests.** `ScriptTest` with `tied-inputs.sql`.
