# R848: A standby without room for a snapshot never drops the previous one

**Found by** an independent model-run test of the fixes to archives.

**Cause.** The importer adds snapshots before it drops any, so that they can share runs.

**Fix.** After a failed addition it applies the drops, and tries again.

**Tests.** `ArchiveRetentionTest.dropsSnapshotInStandbyAlthoughItsSuccessorCannotBeImported`.
