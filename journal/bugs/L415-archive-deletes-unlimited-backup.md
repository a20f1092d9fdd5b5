# L415: The continuous archive deletes backups in a shared location

**Found by** an independent model-run test of backups.

**How it shows.** A backup without `--retention` could not be restored once `archive-retention` had passed. Conversely, `backup --retention` shortened the continuous archive.

**Cause.** Each writer deleted all bases before its own cutoff, and a base did not say who had written it.

**Fix.** Each base inherits a `Retention` from its predecessor: the unexpired backups with their last segments, and the continuous retention. It is created with the base, so no deletion races with it. Bases of 0.2.0 count as backups, unless the cluster
was archiving there at the upgrade; 0.2.0's backups among those cannot be told apart.

Refusing a shared location was rejected: the manual offers it, and a promoted standby of a backup continues that location.

**Tests.** `ArchiveRetentionTest.keepsBackupsInContinuousArchiveUntilTheirOwnRetentionEnds` and `keepsContinuousArchiveBeyondRetentionOfBackup`.
