# R595: after a copy, a write to an unrelated table conflicts if the copied one was renamed or dropped

**Found by** an independent model-run test of the fixes of transactions. The fix of L409 caused it.

**How it showed.** A block copied a table and updated another. It got `40001` because another session had renamed the first.

**Cause.** Without a record of rewrites, any table could be the successor of one that had lost its name.

**Fix.** A successor has the copied table's name or its original id.

**Tests.** `BindingConflictTest.writesAnotherTableWhateverHasBecomeOfACopiedOne`.
