# W91: without statistics, a sink keeps the rows of an unindexed dump

**Found by** an independent model-run test of the connectors, which checked the fix of W89.

**Symptom.** After the restore of W89 on a server with `track_counts = off`, the table of an idle view had the dump's row beside the view's, and the sink was `running`.

**Cause.** The server's count of inserted rows is constant, so `TargetTable.loadChecksumAfterForeignInserts` scans only after the sink's own insertions, and when it connects.

**Fix.** While `track_counts` is off in the sink's session, the sink scans periodically, as it does for a table without an index.

**Test.** `DisabledStatisticsTest.deletesTheRowsThatAnUnindexedDumpLoads`.

**Check of the fix.** An independent model-run test on real processes passed the original case.
