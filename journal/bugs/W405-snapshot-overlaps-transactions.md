# W405: views show halves of transfers after a Debezium snapshot on an existing slot

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** Every upstream transaction kept a sum at 0. The view had another sum at 374 timestamps.

**Cause.** Debezium pins its snapshot to the slot's position only if it has just created the slot (`PostgresSnapshotChangeEventSource.connectionCreated`). Otherwise it reads each table at another time, and streams from before all of them. The source revealed the tables at the last row.

**Fix.** Transactions apply while the tables are hidden. `snapshot_delivered` now also confirms that the overlapping transactions are in Kafka, and the tables appear once all topics are applied to their end offsets. The shortcut that needed no confirmation if every partition had a later change is deleted.

**Rejected.** Comparing commit times with the rows' `ts_ms` compares two machines' clocks. `source.ts_ms` has the upstream's clock, but is the start of the snapshot's transaction. The comparison only delays the end for an operator who confirms early.

**Cost.** Every snapshot needs the confirmation. The original script waited for the tables without one, and would now time out. It was run as a copy that confirms as the manual says, and adds `all_changes_delivered`. That copy still shows the bug on 0.2.0.

**Test.** `TransactionAssemblerTest.appliesOneLogEquallyInAnyInterleaving`, whose snapshots overlap up to two transactions.
