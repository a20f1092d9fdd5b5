# W957: a `VALUES` with a subquery still lost its order behind `WITH` or a plain view

**Found by** an independent model-run test of the fix of W880.

**How it showed.** `string_agg` sorted its rows by their values.

**Cause.** A row counted as generated only if it was a projection of a constant row, but a subquery adds a join.

**Fix.** It counts if its leftmost input is one constant row.

**Test.** `ScriptTest` with `concatenation-order.sql`.
