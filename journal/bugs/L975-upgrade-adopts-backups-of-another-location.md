# L975: An archive that moves to the backups' location at the upgrade deletes them

**Found by** an independent model-run test of R912's fix, before any release.

**Cause.** A cluster that had any continuous archive under 0.2.0 counted all earlier bases of its first location as continuous. That release did not store the location.

**Fix.** That rule is gone. Only R912's remains: the newest base's own leases say who wrote it.

**Cost:** if the newest base of a shared location is a backup, all earlier bases stay until a `backup --retention` expires them.

**Tests.** `EarlierArchiveTest.refusesEmptyLocationAfterUpgradeOfArchivedCluster` used a backup in place of a continuous base, and so expected this deletion. It now expects that backup to stay and later bases to expire.
`expiresEarlierContinuousBasesAfterPromotion` has the deletion of a real continuous base.
