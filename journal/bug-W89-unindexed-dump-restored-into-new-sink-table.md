# W89: a sink's new table keeps the rows of a dump without an index

**Found by** an independent model-run test of the connectors, on real processes with PostgreSQL 15 and 18.

**How it showed.** The index on `lockstep_row_hash` was dropped before a dump. After `dropdb`, `createdb` and `pg_restore`, the table had both the dump's row and the view's, and the sink was `running`.

**Cause.** The sink creates its table, with an index, before the restore does. The restore loads rows and adds no index, and `SinkWriter.verifyTables` scans only tables without one.

**Fix.** None has been attempted. Scanning indexed tables too would find the rows, at the cost of periodic scans for every sink.

**Test.** `SinkWriterTest.deletesTheRowsThatAnUnindexedDumpLoadsIntoItsNewTable`, an expected failure.
