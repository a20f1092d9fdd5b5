# W79: a sink's table kept the rows of a restored dump

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After `pg_restore --clean` of a sink's table and a larger one, the table had both the dump's row and the view's, and the sink was `running`.

**Cause.** A restore creates all tables before it loads any. The sink saw the new OID and took its snapshot in between.

**Fix.** The hash of the tables also covers whether each has an index on `lockstep_row_hash`. A restore creates that index after the rows, which causes another snapshot. `CREATE INDEX` waits for a snapshot's
transaction, so it cannot commit between that snapshot's `DELETE` and its hash. Waiting for the index instead would stop the sink for good at a table that a user has created without one.

**Cost.** Such a restore causes two snapshots, and readers may see the dump's rows until the second. Dropping or creating the index causes one too. A restore without the index, such as `--data-only`, is a write by another client, which the docs forbid.

**Test.** `SinkWriterTest.deletesTheRowsThatARestoreLoadsAfterItsSnapshot`.

**Check.** In an independent model-run test on real processes, the table equaled its view after `pg_restore --clean`, also with `--jobs` or `--single-transaction`, but a restore into a new database in which the sink had already created its table showed W83.
