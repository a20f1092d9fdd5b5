# H2: an exception in a plan change ended all workers

**Found by** an independent model-run test of the workers. A view joined an aggregate of 1,001 sums to a table. Both workers exited, and again at every restart.

**Cause.** An operator that is too wide to store is replaced by a failed placeholder, which the join then cast to an aggregate. Only a running operator's exception was contained, and the plan is in the log.

**Fix.** Any exception from creating or connecting an operator fails that operator and its views, and a failed join is not connected. A proposal after a crash would not do, because the replay builds
the operator before the failure is logged. Siblings: a failed placeholder of an exchange ignores its sections; a failure whose operator was dropped before its proposal counts as decided, where it was proposed
forever; and an exception in a worker's read fails only that read.

**Test.** `ShardTest.operatorThatCannotBeBuiltFailsItsViewAlone`.
