# W75: one `WITH` query had two results in one statement

**Found by** an independent model-run test of the guards of subqueries, of which it was a regression.

**How it showed.** A `WITH` query with `ORDER BY total DESC LIMIT 1` over two tied rows was read directly and in a subquery below `CASE`. The result had one row's name with the other's id.

**Cause.** To defer the errors of its `WHERE`, the guard rebuilt every node above that, so the subquery got its own top-k. The planner prunes an unshared top-k to the columns that are read, and breaks ties on those.
The aliases of a correlated subquery copied it in the same way.

**Fix.** The binder notes the nodes of `WITH` queries and plain views, and a guard copies no top-k or window among them.

**Cost.** A `CASE` does not hide the errors below such a node, as on 5d6bf181; that is part of [R27](R27-guard-of-subquery-fails.md). Whether the statement has a second reference is not known yet when the guard is bound.

**Test.** `SharedTieBreakTest`.
