# R1041: a later grant on all tables did not reach a snapshot's dropped table

**Found by** an independent model-run test of the operator's tools. 0.2.0 has it too.

**How it showed.** An existing user got `READ ON ALL TABLES` in order to recover a dropped table from a snapshot, and the query gave `42P01`.

**Cause.** For a dropped relation, the user's grants at the snapshot were checked instead of the newest ones.

**Fix.** Either suffices. The earlier ones still end at any `REVOKE`.

**Test.** `NamedSnapshotTest.appliesALaterGrantOnAllTablesToADroppedTable`.
