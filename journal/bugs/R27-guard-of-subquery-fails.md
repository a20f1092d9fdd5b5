# R27: the condition of a `CASE` around a subquery failed for rows that never reach it

**Found by** an independent model-run review of the engine's fixes, tested on real clusters.

**How it showed.** `credit_limit = 0 OR CASE WHEN debt / credit_limit > 0 THEN (SELECT ...) END > 10` reported a division by zero
after the fix of R3. A subquery in the `ORDER BY` of a filtered `string_agg` was not guarded.

**Cause.** The fix of R3 split the rows by the condition with two filters, which raised its error for every row.

**Fix.** A row whose condition is an error counts as not reaching the subquery, and the `CASE` yields that error as a value. Sort
keys guard their subqueries.

A `CASE` within a subquery did not guard a further subquery that read only the outermost query, because that had no binding at the level
of the `CASE`, and so no domain to restrict. It now reads the enclosing queries through aliases of that level.

An uncorrelated subquery was not guarded at all. Making it depend on its guard would join its tables with one row, so a view would store a copy of
them on one shard for any `WHERE quantity * price > 0`. Instead, `DeferredErrors` drops the rows whose `WHERE` or `HAVING` fails, and a second aggregate
collects their error, which becomes the subquery's value.

The subquery of an `IN` is treated alike, although its comparison with the operand makes it correlated: PostgreSQL and the join evaluate all its rows, whatever the operand is. A `WHERE` over a plain
subquery is merged with that subquery's, so that one still hides the other's errors.

`FailingRows` covers its join conditions, keys, bounds of `now()` and nested conditions, and the uncorrelated parts of a correlated subquery; see [group keys and guards](../group-keys-and-guards.md).

Still open for those: a `CASE` that is itself in a correlated subquery, where each input would be copied for each binding; one operation on columns of both sides of a join, which no input row fails by itself;
and anything below the `LIMIT` or window of a plain view or enclosing `WITH` query, whose copy could break ties differently.

**Cost.** A guarded, uncorrelated subquery whose condition can fail reads its input twice.

**Tests.** `ScriptTest` with `guards.sql`; `NestedGuardTest`, which has an expected failure for each open case.
