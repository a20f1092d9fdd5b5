# R106: `coalesce`, `AND` and `OR` guard no subquery

**Found by** an independent model-run test on real clusters.

**How it showed.** `cap = 0 OR EXISTS (SELECT ... WHERE amount / cap > 0.5)` reports `22012`.

**Cause.** Only `CASE` and `FILTER` apply `SubqueryGuard`.

**Fix.** `OperandGuards` applies it to their later operands. An earlier operand that is an error does not skip the subquery, whose value may discard that error. The outermost conjunction of a filter is exempt,
so its subqueries remain semi joins. A guarded subquery that is a group key reads that key, also below a `CASE`, which used to evaluate it again.

**Later fix.** `SubqueryLowering` has replaced `OperandGuards`; see [group keys and guards](../group-keys-and-guards.md). A subquery whose guard is on the other side of a `FULL JOIN` yields the errors of its `WHERE` as its value, except those of a comparison of columns.
`NOT (a = 0 OR subquery)` had lost its guard because the conjuncts were sorted before the `NOT` was distributed; the order is now the reverse.

**Still open.** A statement that exceeds a limit with these guards is bound without them. The limits of [R27](R27-guard-of-subquery-fails.md) apply too, and so does the rule that a join cannot guard its own key, which the output column of an `IN` subquery is.

**Cost.** That of a `CASE`, for a subquery that can fail: a correlated one joins its distinct bindings, and an uncorrelated one reads its input twice. The upgrade rebuilds such views.

**Tests.** `NestedGuardTest.guardsASubqueryByAnEarlierOperand`, which failed before; `ScriptTest` with `operand-guards.sql`; `GuardedSubqueryDepthTest`.

**Check of the latest fix.** An independent model-run test on real clusters compared over 4,000 random queries, and views upgraded from both releases, with PostgreSQL 18 and saw no wrong row; directed cases found the regressions [R111](R111-guard-hides-group-key.md) and [R112](R112-guards-deepen-plain-views.md).
