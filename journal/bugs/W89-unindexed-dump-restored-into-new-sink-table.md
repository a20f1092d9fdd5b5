# W89: a sink's new table keeps the rows of a dump without an index

**Found by** an independent model-run test of the connectors, on real processes with PostgreSQL 15 and 18.

**How it showed.** The index on `lockstep_row_hash` was dropped before a dump. After `dropdb`, `createdb` and `pg_restore`, the table had both the dump's row and the view's, and the sink was `running`.

**Cause.** The sink creates its table, with an index, before the restore does. The restore loads rows and adds no index, and `SinkWriter.verifyTables` scans only tables without one.

**Fix.** The hash of the tables covers the checksum of W84 for every table. An indexed table is scanned at each connection, and then only if the server's count of inserted rows differs from the sink's own.

**Cost.** One scan of each table at each connection, a statistics query for each table for at most a twentieth of the time, and one more statement in each commit that changes rows. The effect on throughput is not measured.

**Test.** `SinkWriterTest.deletesTheRowsThatAnUnindexedDumpLoadsIntoItsNewTable`.

**Check of the fix.** An independent model-run test on real processes found equal rows and only the upgrade's snapshot across an upgrade, reconnections, crashes and a pause, but the dump's rows remain with `track_counts = off` (W91).
