# L843: A snapshot that commits after `demote` is lost

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** A `CREATE SNAPSHOT` that was running at the demotion was acknowledged, but only the demoted cluster had it.

**Cause.** A standby may create snapshots of its own, so the commit did not check the cluster's role.

**Fix.** The sequencers refuse the commit of a `CREATE SNAPSHOT` or `DROP SNAPSHOT` that began in a primary once the cluster is a standby, with `25006`. A demotion already waits for the base of an earlier commit.

**Tests.** `ArchiveBindingTest.refusesSnapshotThatWouldCommitAfterDemotion`.
