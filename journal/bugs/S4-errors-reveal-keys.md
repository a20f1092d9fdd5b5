# S4: errors gave a view's reader the keys of its table

**Found by** an independent model-run test of the clients. A user who could read only a plain view made a filter fail for one chosen row, and the message named that row's
primary key, which the view omits. An overflowed cell did the same through an aggregate.

**Cause.** A plain view is inlined, and the workers describe a failing row of any table scan without knowing the user.

**Fix.** Queries and the Java client's point queries open their scans through `UserScans`, which reduces such a message to its code's description unless the user has `READ` on the
table. Writes already name a row only if the statement needs that grant.

**Test.** `ReadChecksTest.namesARowsKeyOnlyToAUserWhoMayReadItsTable`.
