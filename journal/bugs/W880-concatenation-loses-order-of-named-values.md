# W880: `string_agg` and `ARRAY` lost the order of a `VALUES` behind `WITH` or a plain view

**Found by** a lead of an independent model-run test of the fix of W419.

**How it showed.** `WITH v (n) AS (VALUES (3), (1), (2)) SELECT ARRAY(TABLE v)` gave `{1,2,3}`. PostgreSQL, and the same query with a subquery, give `{3,1,2}`.

**Cause.** A concatenation binds its `SELECT` again with numbered rows, but a `WITH` query or a view has been bound before.

**Fix.** `GeneratedRows` numbers the constant rows in such a plan, through its projections and filters. Binding the `WITH` clause or the view's text again was rejected: a numbered copy of a `LIMIT`
could break ties differently than the other readers do. Rows that such a `LIMIT`, a join or a series with variable bounds has produced still sort by their values, which SQL allows.

**Cost.** The upgrade rebuilds such views.

**Tests.** `ScriptTest` with `concatenation-order.sql`; `ConstantArrayTest`.
