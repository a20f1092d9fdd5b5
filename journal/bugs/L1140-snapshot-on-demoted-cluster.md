# L1140: A demoted cluster acknowledges a snapshot that its successor lacks

**Found by** an independent model-run test of switchovers, once, and by reading the fix of [L843](L843-snapshot-commits-after-demotion.md).

**How it shows.** A job's `CREATE SNAPSHOT` reaches the old primary after `demote`, and succeeds as that standby's own. So does one that begins in a standby and spans its promotion and demotion.

**Cause.** The commit compared the cluster's role with that at the statement's start, and every standby could create snapshots.

**Fix.** A demoted cluster refuses the statement with `25006`, like its other writes. The commit compares the incarnation, which each demotion changes.

Refusing only until the successor's promotion would leave the same job unnoticed a minute later.

**Cost.** A former primary has no new snapshots of its own. It imports those of the primary.

**Tests.** `ArchiveBindingTest.refusesNewSnapshotInDemotedCluster` and `refusesSnapshotThatSpansPromotionAndDemotion`.
