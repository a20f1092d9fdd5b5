# W87: a mirror kept the rows of a partition that was attached only during its snapshot

**Found by** an independent model-run test of the connectors.

**How it showed.** A partition or `INHERITS` child with rows was attached during a snapshot, and detached again. The mirror kept its rows.

**Cause.** `COPY` resolves names and partitions in the current catalog. The `DETACH` waited for the snapshot's lock, and committed before the final verification, which therefore saw no change.
A reverted swap of the names of two tables or columns had the same effect.

**Fix.** An unpartitioned table is copied with `ONLY`. Under its locks, the snapshot lists the tables that each name resolves to, and each must be the verified table or one of its partitions. It also
compares the copied columns' current names with those at the snapshot. A filter on `tableoid` would need `SELECT` on the whole table.

**Cost.** Two queries for each table in a snapshot.

**Tests.** `SnapshotRaceTest`.

**Check of the latest fix.** An independent model-run test on real processes found no needless snapshot or refusal in ordinary snapshots with column privileges only, also of partitioned tables and on a standby; it did not repeat the race.
