# R542: A full archive never deletes its expired objects

**Found by** an independent model-run test of standbys and archives.

**How it shows.** Three retentions after the volume had filled, nothing was deleted and the lag grew.

**Cause.** The retention ran only after a new base, and each failed attempt left its packs.

**Fix.** It also runs every 10 s while writes fail, by the cluster's latest timestamp and only in the cluster's own archive. A failed write deletes its packs. `backup --retention` still writes first, so that a failed backup never costs the earlier ones.

**Tests.** `ArchiveRetentionTest.deletesExpiredBasesOfFullArchive`.
