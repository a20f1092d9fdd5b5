# L48: a partition with a deferrable key lost rows

**Found by** an independent model-run test of the connectors.

**How it showed.** An attached partition had its own `DEFERRABLE` primary key and `REPLICA IDENTITY FULL`. `UPDATE ... SET id = id + 1` left one of three rows in the mirror.

**Cause.** PostgreSQL attaches a deferrable index to an immediate one. Keys then repeat within a statement, and the mirror, which applies changes by key, overwrote one row with another. Only the root's index was checked.

**Fix.** Each partition of a table with a key must have a valid, immediate, unique index on that key. Otherwise the source is `failed` and unavailable, as with a deferrable key of the root, and takes a snapshot after the correction.

**Cost.** An existing source with such a partition stops at the upgrade.

**Test.** `KeyTest.refusesAPartitionWithADeferrableKey`.

**Check of the latest fix.** An independent model-run test on real processes found no false refusal of two levels of partitions, also with a new partition, `REINDEX CONCURRENTLY` and an upgrade.
