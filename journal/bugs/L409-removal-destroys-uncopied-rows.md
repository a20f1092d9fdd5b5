# L409: a transaction destroys rows that its copy has not seen

**Found by** an independent model-run test of schema changes, and one of snapshots.

**How it showed.** A block copied a table and then deleted, truncated or dropped it. Rows were lost if another session rewrote or replaced the table in between, or if an earlier
query of the block had `AS OF`.

**Cause.** The guard knew copied tables by their ids at the snapshot, while the removal resolved its name in the newest catalog, and `DROP` again at the commit. Any `AS OF` in the
transaction disabled it.

**Fix.** `TransactionBindings` keeps the copied definitions. A removal conflicts if its table has a copied table's name, or is its rewrite. Each
attempt of a commit with DDL must replace the same tables as the first binding. Renaming a column counts as replacing it. Only a copy with its own `AS OF` is exempt, and `INSERT
... SELECT` accepts one.

**Attempts.** Refusing every commit whose copied table was replaced would also refuse plain copies beside a reload, and every recovery of a dropped table.

**Cost.** A block that restores rows from its first query's `AS OF` over newer ones must repeat that `AS OF` on the copy.

**Tests.** `BindingConflictTest.destroysNoTableThatHasReplacedACopiedOne` and the two tests after it, `AsOfCopyTest.guardsACopyUnlessItHasItsOwnAsOf`, `RandomInterleavingTest`.
