# R405: OR and as-of joins raised errors that the query hides

**Found by** an independent model-run test of views and queries against PostgreSQL.

**How it showed.** A division by zero in one alternative failed a pair that the other alternative accepts. An invalid date in an as-of join's bound failed a trade that a later join drops.

**Cause.** Each branch of the split evaluated its alternative alone. An as-of join raises the errors of its condition at once, whereas the inner join that it replaced passes them on.

**Fix.** If a disjunction can fail, only its conjuncts that cannot fail assign pairs to branches, and each branch evaluates the whole disjunction. If an inner as-of join's condition can fail, it also gets all other predicates of the query, so it runs last and a false one hides the error. With a semi or anti join or `now()` beside it, it is not rewritten. Not rewriting any join that can fail was rejected, since a cast to `date` or a sum in a bound is ordinary.

The first form of the generated test also had failing conditions in outer joins beside other joins. It reported two errors that the plan without rewrites avoids only by its join order, which planner.md allows, so those conditions now fail only in inner joins or in a query's only join.

**Cost.** Such an as-of join stores the columns of the other predicates, or compares all rows of a key.

**Test.** `RandomJoinRewriteTest` compares generated joins with the same joins in a form that no rewrite matches; the script `join-rewrites.sql`.
