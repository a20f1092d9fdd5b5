# L577: The continuous archive drops the timestamps between two close backups

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** In a shared location, a timestamp between two unlimited backups that were seconds apart was "in a gap" once the continuous retention had passed.

**Cause.** The fix of L415 joined two backups only if no other base lay between them.

**Fix.** A backup whose log meets that of the previous one extends that one's last segment to its own.

**Tests.** `ArchiveRetentionTest.keepsLogBetweenCloseBackupsInContinuousArchive`.
