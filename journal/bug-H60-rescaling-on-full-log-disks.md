# H60: no checkpoint completes after a rescaling on log disks that are over half full

**Found by** an independent model-run test of the operator's tools.

**How it shows.** Log disks of 1,000 MB hold 600 MB of state, and the cluster grows to 4 workers. Each checkpoint then fills the disks and is abandoned, and 50 to 60% of the
writes get `disk_full`. `DROP TABLE` frees nothing in 150 s. Without the rescaling, no write fails.

**Cause.** The new layout's first checkpoint is a full one, and the old layout's is kept until it commits. `Rescaler` does not consider log space.

**Not fixed.** A fix was drafted, but there was no time to check it, so it is not included.

**Test.** None.
