# R578: An upgraded standby brings a dropped snapshot back

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** A snapshot that the primary had dropped under 0.2.0 stayed on the upgraded standby, so after a switchover its name existed twice.

**Cause.** The fix of L416 took each unmarked snapshot that the newest base lacks for the standby's own.

**Fix.** It is dropped if a base from the time of its creation has it. Once those bases have expired it stays, since dropping the standby's own would lose data.

**Tests.** `EarlierArchiveTest.dropsUnmarkedSnapshotOfStandbyOnlyIfPrimaryHadIt`.
