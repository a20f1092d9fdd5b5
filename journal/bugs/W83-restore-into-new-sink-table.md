# W83: a restore loaded a dump's rows into a sink's new table

**Found by** an independent model-run test of the connectors, and by the model that followed up [W79](W79-dump-restore-duplicates-sink-rows.md).

**How it showed.** After `dropdb`, `createdb` and `pg_restore` of a sink's database, the table had both the dump's rows and the view's, and the sink was `running`.

**Cause.** The sink created its table first. `pg_restore` reported that the table and the index existed, but loaded the rows in between. Neither the table's OID nor its index changed.

**Fix.** The sink's index has a random name, so the restore's `CREATE INDEX` succeeds. The hash of the tables covers the number of valid indexes on `lockstep_row_hash`, so that causes a snapshot.

**Cost.** The table keeps both indexes. A restore that loads an existing, indexed table and has no index of its own is W89.

**Test.** `SinkWriterTest.deletesTheRowsThatARestoreLoadsIntoItsNewTable`.

**Check of the latest fix.** An independent model-run test on real processes confirmed the fix for `dropdb`, `createdb` and `pg_restore`, except for a dump without the index (W89).
