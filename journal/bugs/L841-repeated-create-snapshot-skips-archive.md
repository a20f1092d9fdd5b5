# L841: A repeated `CREATE SNAPSHOT IF NOT EXISTS` does not wait for the synchronous archive

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** The first attempt lost its connection, and the second was acknowledged at once. A failover then kept a later `DELETE`, but not the snapshot.

**Cause.** Only the statement that committed a change waited for the base. A statement without effect and `lockstep.snapshots` revealed the change earlier.

**Fix.** Whatever reads the set of snapshots for a client waits for the same barrier.

**Cost:** in that mode, listing snapshots or naming one takes a few hundred milliseconds, and as long as a base after a change.

**Tests.** `ArchiveBindingTest.revealsChangeOfSnapshotsOnlyOnceSynchronousArchiveHasIt`.
