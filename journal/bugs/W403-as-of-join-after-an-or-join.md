# W403: an as-of join after an OR join selected by the wrong column

**Found by** an independent model-run test of views and queries against PostgreSQL.

**How it showed.** For a trade without a settlement, the fee with the nearest minimum amount was chosen instead of the latest. Without a second comparison the query got an internal error.

**Cause.** An as-of join's position is its first comparison of both sides. The unmatched branch of the split replaces the columns of one input by NULL, which turned that comparison into a filter.

**Fix.** An as-of join whose condition that replacement changes becomes a left join; the operator above it still selects the row. Doing so in all branches is as sound, but would make stored views quadratic that are right.

**Cost.** The unmatched rows of such a join are paired with all rows of their key.

**Test.** `RandomJoinRewriteTest` compares generated joins with the same joins in a form that no rewrite matches; the script `join-rewrites.sql`.
