# L1042: The upgrade deletes a former primary's only copy of a snapshot

**Found by** an independent model-run test of upgrades.

**How it shows.** After a switchover under 0.2.0, only the demoted cluster has the snapshots that are newer than its standby. Seconds after the upgrade, neither cluster had them.

**Cause.** [R578](R578-upgraded-standby-keeps-dropped-snapshot.md)'s fix took "an earlier base has it, and the newest does not" for a `DROP SNAPSHOT`.

**Fix.** An unmarked snapshot was dropped only if the last base that has it is followed by one of the same incarnation.

A base of 0.2.0 no longer marks a snapshot as the archive's either, once its writer has been demoted or fenced ([R1220](R1220-upgraded-standby-drops-snapshot-of-primary.md)). That lost it too, if the upgrade came before the successor's first base.

**Cost.** A snapshot that a 0.2.0 primary dropped between its promotion and its first base stays on the former primary, which can drop it.

**Test.** `EarlierArchiveTest.keepsUnmarkedSnapshotThatSuccessorNeverHad`.
