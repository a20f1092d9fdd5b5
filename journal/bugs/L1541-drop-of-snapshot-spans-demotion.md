# L1541: A `DROP SNAPSHOT` beside `demote` is acknowledged and lost

**Found by** an independent model-run test of [R1440](R1440-demote-starves-under-snapshot-statements.md)'s fix, which did not cause it.

**How it shows.** In the synchronous mode, a snapshot whose drop had succeeded existed again after the switchover, in both clusters and in a restore.

**Cause.** The statement lists the snapshots, and then waits for the same base as `demote`. It noted the cluster's incarnation only afterward, and the outdated list showed the snapshot as the new standby's own.
So the drop committed in the demoted cluster, which imported the snapshot again.

**Fix.** It notes the incarnation at its start, as `CREATE SNAPSHOT` does ([L1140](L1140-snapshot-on-demoted-cluster.md)), and gets `25006` if a demotion has ended that.

**Test.** `ArchiveBindingTest.refusesDropOfSnapshotThatSpansDemotion`.
