# R3: a view was in error for a row that it guards against or does not read

**Found by** three independent model-run tests: of views against PostgreSQL, of views that affect each other, and of the
documented limits.

**How it showed.** A view reported a division by zero or invalid text where PostgreSQL answers, in five kinds of case.

**Cause.**

- A join read the groups of another view's aggregate, whose sums an error in any group key replaces.
- `FILTER` guarded only the first argument of an aggregate.
- `CASE` guarded a subquery by passing it NULL for each outer value, which `coalesce` undoes and which does not keep other keys'
  rows from being evaluated.
- A comparison with `now()` below `CASE`, `AND` or `OR` became three filters that raised its error for every row.
- An outer join evaluated its key before the `WHERE` that rejects the row, and a grouped subquery evaluated its `WHERE` for groups
  that the query never asks for.

**Fix.**

- A join reads another view's groups only if each of its views raises the errors of all those keys anyway.
- `FILTER` also guards the delimiter, the sort keys and subqueries.
- A guarded subquery that can fail is evaluated only for the bindings of the rows that reach it.
- A fourth branch gives a row whose comparison fails that error as its value, by the internal function `IS_ERROR`.
- An outer join with a fallible condition becomes an inner join if a predicate rejects its padded rows. A constant is propagated
  to a joined subquery that can fail, and a correlated condition on group keys is repeated below the grouping.
- Where a joined side's key can fail, that side's own conditions precede it even if they can fail too. Before,
  `x IN (SELECT code::int FROM t WHERE code ~ '^[0-9]+$')` failed on the rows that its `WHERE` rejects.

A grouped subquery still evaluates groups that only a join would discard, as PostgreSQL does when it cannot push a condition down.

**Cost.** Only queries with an expression that can fail get other plans: a domain for a guarded subquery, and a fourth branch for a
comparison with the clock.

**Tests.** `ScriptTest` with `guards.sql` and `hidden-errors.sql`.
