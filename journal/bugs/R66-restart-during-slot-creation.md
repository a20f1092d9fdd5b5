# R66: an upstream restart is a gap while an automatic snapshot creates its slot

**Found by** an independent model-run test of [L37](L37-restore-while-awaiting-snapshot.md)'s fix, which caused it.

**How it showed.** A mirrored table was rewritten while another upstream transaction was open. PostgreSQL restarted 10 s later. The source failed with "the upstream was restored or has
failed over", and needed `RESNAPSHOT`. The previous release takes its snapshot after the restart.

**Cause.** `InitialSnapshot.importSnapshot` drops the marker slot before it creates the logical one. That creation waits for all open transactions that have written, and the slot
does not survive a restart until it ends. So the time without a slot is as long as the longest such transaction.

**Fix.** The marker has a saved generation of its own, and stays until the snapshot is complete.

**Cost.** An automatic snapshot uses two slots. On a server without a free one it drops the marker first, and a restart during the creation is then still a gap.

**Tests.** In `UpstreamFailureTest`: `takesASnapshotAfterACrashWhileItsSlotAwaitsAnOpenTransaction` and `takesASnapshotIfItsMarkerHasTheLastFreeSlot`.

**Still open.** The expected failure of a server without a free slot is `UpstreamFailureTest.takesASnapshotAfterACrashWithoutAFreeSlot`.

That limit is inherent, by reading. PostgreSQL cannot convert a physical slot into a logical one, and a logical slot is not durable until its creation ends. With one slot there is thus a time without any,
and a restart in it leaves the same evidence as a restore.
