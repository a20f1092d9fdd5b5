# R33: a change of an unrelated row gave a block a false 40001

**Found by** an independent model-run test of the fixes in SQL sessions.

**Symptom.** A query, an `UPDATE ... WHERE lower(email) = ...` and another query failed if any row of the table had changed in between.

**Cause.** The gateway evaluates such a predicate itself, so it receives the whole table, and the fix of W10 compared all received rows between the
two snapshots.

**Fix.** Only rows that one of the transaction's predicates selects are compared.

**Test.** `RowConflictTest.refusesAQueryThatIsOlderThanALockedRow`.
