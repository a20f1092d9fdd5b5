# H2: an exception in a plan change ended all workers

**Found by** an independent model-run test of the workers. A view joined an aggregate of 1,001 sums to a table. Both workers exited, and again at every restart.

**Cause.** An operator that is too wide to store is replaced by a failed placeholder, which the join then cast to an aggregate. Only a running operator's exception was contained, and the plan is in the log.

**Fix.** Any exception from creating or connecting an operator fails that operator and its views, and a failed join is not connected. A proposal after a crash would not do, because the replay builds
the operator before the failure is logged. Siblings: a failed placeholder of an exchange ignores its sections; a failure whose operator was dropped before its proposal counts as decided, where it was proposed
forever; and an exception in a worker's read fails only that read.

**Test.** `ShardTest.operatorThatCannotBeBuiltFailsItsViewAlone`.

## In the planner: valid views were merged into an operator that is too wide

**Found by** an independent model-run test of views that affect each other.

**How it showed.** The third of three pivots with 365 sums each was refused and suspended the other two. Dropping a view could do
the same, and with a join on one pivot all workers exited.

**Cause.** An aggregate was shared by up to 32 aggregations and a join by any number, whatever their measures. Together they
exceeded `max_stored_columns`.

**Fix.** `ChainTree` and `JoinCluster` merge requests only while their keys and measures together take at most 1,000 columns.
Refusing a wide plan instead would have left some `DROP` statements without a valid plan. A view that is too wide by itself is
still refused by the workers.

For the same reason, a chain with a call of unbounded cost (`ChainCosts`) is merged with no other, neither in a tree nor in a
family. Otherwise a `CREATE` that failed at a work limit suspended the healthy views of the merged operator, which was one case of
R2.

**Cost.** Such views keep their own aggregates and joins.

**Tests.** `SharedOperatorTest`; `ViewPlanningTest.sharesNoStateWithAViewOfUnboundedCost` and
`formsNoFamilyOfViewsOfUnboundedCost`.
