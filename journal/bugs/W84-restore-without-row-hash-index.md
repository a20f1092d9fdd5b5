# W84: a sink's table without its index kept the rows of a restored dump

**Found by** the model that followed up [W79](W79-dump-restore-duplicates-sink-rows.md), on real processes.

**How it showed.** A user dropped the index on `lockstep_row_hash` and dumped the table. After `pg_restore --clean`, it had both the dump's row and the view's, and the sink was `running`.

**Cause.** Only the creation of that index told the sink that a restore had loaded rows after its snapshot.

**Fix.** For a table without the index, the hash of the tables also covers a sum over its row hashes. The sink updates the sum as it writes, and compares it with a scan at each connection and periodically. A row count
would miss a parallel restore, which truncates the table first.

**Cost.** Only for such a table, whose deletions already scan it: the scans take a twentieth of the time, or more if one takes over 3 s, and each commit has one more statement.

**Tests.** In `SinkWriterTest`: `deletesTheRowsThatARestoreLoadsWithoutAnIndex` and `takesNoSnapshotForItsOwnChanges`.

**Check of the latest fix.** An independent model-run test on real processes found that the dump's rows remain if the sink creates the table before the restore does (W89).
