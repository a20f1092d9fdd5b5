# H45: comparing two copies of a view's plan took exponential time, and stopped the workers

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A view had 24 guarded scalar subqueries. After `ALTER MATERIALIZED VIEW ... SET` and `RESET`, the next checkpoint spun in `equals`. So did the replay of
any DDL of release 0.1.0, at every start.

**Cause.** A plan is a graph with shared subplans, and a record's `equals` expands it to a tree. The catalog compares its entries when it computes a difference.

**Fix.** `LogicalPlans.areEqual` compares each pair of nodes once, with the same result. `CatalogView.equals` and the upgrade use it, and a view's `hashCode` leaves the plan out. Nothing stored changes.

**Test.** `ViewEqualityTest`.
