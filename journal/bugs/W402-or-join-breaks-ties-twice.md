# W402: each branch of an OR join broke ties differently

**Found by** an independent model-run test of views and queries against PostgreSQL.

**How it showed.** A `LEFT JOIN` on `a OR b` with a `DISTINCT ON` subquery that had a tie lost a left row.

**Cause.** A top-k or window breaks ties on the columns that are read of it. The split copied each input into branches that read different columns, after the shared subplans had been determined. It is the mistake of W8.

**Fix.** Before a split, each input that contains a top-k or window becomes a barrier, with the predicates and columns that it would have without the split. So it chooses the same rows as the plan without the rewrite. A barrier at the bare input was rejected: `row_number() = 1` would no longer become a top-k, and predicates on the partition key would no longer hide errors.

The other rewrites that repeat an input were read: full joins, distinct aggregates and comparisons with `now()` are expanded before the barriers are found, the bound on `rank()` skips such inputs, and scalar subqueries merge only stateless ones.

**Cost.** None.

**Test.** `RandomJoinRewriteTest` compares generated joins with the same joins in a form that no rewrite matches; the script `join-rewrites.sql`; `ReleasedViewsIT`.
