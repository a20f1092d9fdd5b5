# R1220: An upgraded standby accepts `DROP SNAPSHOT` of its primary's snapshot

**Found by** an independent model-run test of L1042's fix, which caused it.

**Cause.** A base of 0.2.0 marked no snapshot as the primary's, and the next base was skipped, since it had the same snapshots.

**Fix.** Such a base marks them while its writer is still the primary. Otherwise the next base is imported whatever its hash.

**Test.** `EarlierArchiveTest.marksSnapshotOfStandbyOnceItsPrimaryIsKnownToHaveIt`.
