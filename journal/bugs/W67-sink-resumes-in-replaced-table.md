# W67: a sink resumed in a table that was replaced while it was disconnected

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A target table was dropped and created again while the gateway was down. The sink continued from its cursor, and the table had 1 of 101 rows.

**Cause.** Each connection took the tables' OIDs as it found them.

**Fix.** `instance_id` in `lockstep_cursors` has a hash of the OIDs. A new column would need an `ALTER TABLE` of a table that other sinks and users share.

**Cost.** A database that is restored from a dump gets one snapshot. A cursor of an earlier release has no hash, so every sink takes one snapshot after the upgrade. Readers see the old rows until it commits.

**Test.** `SinkWriterTest.takesASnapshotIfATableIsReplacedWhileItIsDisconnected`.

**Second fix.** The first one adopted the tables of a cursor without a hash, and so missed a replacement during the upgrade. Such a cursor now describes no table. Comparing the `xmin` of the
table's catalog row with the cursor's was rejected by reasoning: transaction ids are not in commit order, and a dump creates both anew. In an upgrade of real processes from 5d6bf181, the table had all 101 rows only with this fix.
The test is `SinkWriterTest.takesASnapshotIfATableIsReplacedDuringTheUpgrade`.

**Check.** In an independent model-run upgrade of real processes from 5d6bf181, a table that was replaced by an empty, indexed copy and one that got a unique index both had all rows afterward.
