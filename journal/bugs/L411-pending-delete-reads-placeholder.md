# L411: a pending `DELETE` reads a dropped column's placeholder

**Found by** an independent model-run test of schema changes.

**How it showed.** `DELETE FROM orders WHERE NOT is_active` was bound. Another session dropped the column and inserted two rows, and the `DELETE` removed both.

**Cause.** New rows have 0 or false in a dropped column, and the commit accepted a rule that read it.

**Fix.** The columns that a predicate or an assignment reads belong to the binding of [L404](L404-write-beside-swap-goes-to-old-table.md).

**Tests.** `BindingConflictTest.conflictsOnlyIfANameHasLostItsMeaning`.
