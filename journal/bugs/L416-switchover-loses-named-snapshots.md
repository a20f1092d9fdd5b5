# L416: A switchover loses named snapshots

**Found by** a model-run review, as R280, and shown by an independent model-run test of standbys.

**How it shows.** After a planned switchover the new primary listed no snapshot that was created after the standby. A dropped one returned. A sink's cursor that only its history hold had kept valid expired (R546).

**Cause.** A standby imported leases and holds only with its first base.

**Fix.** The standby copies the snapshots of the archive's newest base, under new blob ids (`BlobBundle`), and removes those that have left it. `demote` waits for a base with all snapshots, and `promote` fails unless it has imported them. The follower also mirrors the sinks' holds.

An earlier design stored every snapshot as a bundle, which made those of 0.2.0 unreadable; now only copies are. It also refused `CREATE SNAPSHOT` on a standby and deleted the standby's own, and it changed the outcome of logged commands.
A flag in the lease tells the two kinds apart. **Cost:** `demote` waits for a base after a recent `CREATE SNAPSHOT`, and `promote` for the copy.

**Tests.** `ArchiveSimulationTest.keepsNamedSnapshotsThroughPromotion`, `ArchiveRetentionTest.mirrorsHistoryHoldsOfSinksInStandby` and `StandbyIT`.
