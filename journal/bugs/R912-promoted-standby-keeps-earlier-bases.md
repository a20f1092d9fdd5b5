# R912: An upgraded and promoted standby never deletes the bases of 0.2.0

**Found by** an independent model-run test of the fixes to archives, as a lead, before any release.

**How it shows.** If no upgraded primary had written the archive, all its earlier bases outlived the retention.

**Cause.** The fix of L415 counts those bases as backups, unless the cluster itself was archiving at its upgrade. A standby was not.

**Fix.** They also count as continuous if the newest one's snapshot has leases of the continuous archive and of no backup. In any doubt they stay.

**Tests.** `EarlierArchiveTest.expiresEarlierContinuousBasesAfterPromotion` and `keepsEarlierBackupOfArchivedClusterAfterPromotion`.
