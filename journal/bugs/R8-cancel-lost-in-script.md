# R8: a cancel request was ignored in a script, which committed

**Found by** an independent model-run test of SQL transactions.

**Symptom.** A script of 120,000 inserts that was canceled at its first result committed all rows.

**Cause.** Each statement, and the commit, cleared the flag. A request that arrived between two checks was lost.

**Fix.** The flag is cleared when the transaction aborts, and at the first message after the client has waited for results.

**Test.** `SqlSessionTest.keepsACancellationThatArrivesBetweenTheStatementsOfAScript`, `MessageOrderTest.ignoresACancelRequestWhileIdle`.
