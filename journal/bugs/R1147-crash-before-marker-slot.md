# R1147: An upstream crash before the marker slot exists is a false gap

**Found by** an independent model-run test of the PostgreSQL source, once, with crashes during frequent automatic snapshots.

**Cause.** The source saved that only its marker slot counts, dropped the other slots, and then created the marker. A restart in those few hundred milliseconds looked like a restore.

**Fix.** It hides the tables, creates the marker, saves that the marker counts, and drops the others last. After a restart before that commit, the next attempt verifies the history with the former slot.
The tables are hidden first, so that the source never streams again beside a marker, which later backups would contain.

On a server without a free slot, the former order remains ([R66](R66-restart-during-slot-creation.md)).

**Test.** `UpstreamFailureTest.takesASnapshotAfterACrashWhileItCreatesItsMarker`.
