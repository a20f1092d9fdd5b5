# L405: `INSERT ... SELECT` writes to the table or column that had the name at the block's snapshot

**Found by** an independent model-run test of the client interfaces, and one of a treasury desk's work.

**How it showed.** A block recovered rows of a dropped table from a snapshot. They went to a renamed table or a dropped column. If the target had only been altered, every attempt
got `40001`.

**Cause.** The binder had one catalog for a statement, so binding the query at the snapshot bound the target there too.

**Fix.** `Binder` takes a second catalog for the target, which is the newest one or that of the own DDL. The comparison of two bindings is gone.

**Tests.** `AsOfCopyTest.fillsTheNewestTargetFromADroppedTable`, `BindingConflictTest.writesTheNewestTargetOfAQueryThatOnlyItsSnapshotResolves`.
