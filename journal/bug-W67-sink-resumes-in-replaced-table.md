# W67: a sink resumed in a table that was replaced while it was disconnected

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A target table was dropped and created again while the gateway was down. The sink continued from its cursor, and the table had 1 of 101 rows.

**Cause.** Each connection took the tables' OIDs as it found them.

**Fix.** `instance_id` in `lockstep_cursors` has a hash of the OIDs. A new column would need an `ALTER TABLE` of a table that other sinks and users share.

**Cost.** A database that is restored from a dump gets one snapshot. A cursor of an earlier release has no hash, so the first connection after the upgrade adopts the tables that it finds.

**Test.** `SinkWriterTest.takesASnapshotIfATableIsReplacedWhileItIsDisconnected`.

**Still open.** The expected failure of a cursor without a hash is `SinkWriterTest.takesASnapshotIfATableIsReplacedDuringTheUpgrade`.
