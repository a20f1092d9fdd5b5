# L661: A synchronous primary acknowledges snapshots and retirements that its archive lacks

**Found by** an independent model-run test of standbys, as a lead.

**How it shows.** `DROP SNAPSHOT` and the retirement of producer ids returned while the archive was unreachable. A failover would have undone them, or lost an acknowledged `CREATE SNAPSHOT`.

**Cause.** The barrier waits for timestamps, and these changes have none.

**Fix.** A retirement waits for the next timestamp, whose segment carries it. The two statements wait until the archive reports a base with the change.

**Cost:** in that mode, both statements take as long as a base.

**Tests.** `ArchiveBindingTest.acknowledgesSnapshotOnlyOnceSynchronousArchiveHasIt`. The retirement's wait has `acknowledgesRetirementOnlyOnceSynchronousArchiveHasIt`.

An independent model-run test of the fixes to archives then showed the loss of a created snapshot, on a build without this fix, as L581.
