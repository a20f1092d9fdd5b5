# R584: A corrupt newest base blocks a promotion

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** `promote` failed although the standby had the whole log and the cluster no snapshot. The only other way, `--without-archive`, fences nothing.

**Cause.** The fix of L416 reads the newest base for its snapshots. By reading, the archive's writers also stopped for good at such a base.

**Fix.** Each segment has the hash of the snapshots, so an earlier base with that hash stands in. Otherwise `--without-snapshots` fences and promotes. Writers continue from the newest intact base.

**Tests.** `ArchiveRetentionTest.promotesAndContinuesArchiveWhoseNewestBaseIsCorrupt`.
