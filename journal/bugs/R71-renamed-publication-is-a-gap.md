# R71: renaming or replacing a publication under load was a gap

**Found by** an independent model-run test of [L37](L37-restore-while-awaiting-snapshot.md)'s fix, which caused it.

**How it showed.** `SET (publication)` after a rename or a drop of the former publication failed with "cannot be verified", and needed `RESNAPSHOT`.

**Cause.** The source saved only a hash of the publication's name, and looked for that name in the current catalog.

**Fix.** It saves the name. PostgreSQL resolves a publication as of each decoded transaction, so the former name still repeats the applied ones. If it cannot, the history differs, which is a gap.

**Tests.** `UpstreamFailureTest.takesASnapshotFromAnotherPublicationWhileItsSlotLags`. `stopsAfterARestoreThatCoincidesWithAChangeOfThePublication` now requires the error of a restore in both its cases.
