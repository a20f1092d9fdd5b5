# R27: the condition of a `CASE` around a subquery failed for rows that never reach it

**Found by** an independent model-run review of the engine's fixes, tested on real clusters.

**How it showed.** `credit_limit = 0 OR CASE WHEN debt / credit_limit > 0 THEN (SELECT ...) END > 10` reported a division by zero
after the fix of R3. A subquery in the `ORDER BY` of a filtered `string_agg` was not guarded.

**Cause.** The fix of R3 split the rows by the condition with two filters, which raised its error for every row.

**Fix.** A row whose condition is an error counts as not reaching the subquery, and the `CASE` yields that error as a value. Sort
keys guard their subqueries.

Still open: a `CASE` within a subquery does not guard a further subquery that reads only the outermost query. That one has no
binding at the level of the `CASE`, so there is no domain to restrict.

**Cost.** None.

**Tests.** `ScriptTest` with `guards.sql`; `NestedGuardTest` is an expected failure.
