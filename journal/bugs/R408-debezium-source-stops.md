# R408: a Debezium source stops for good, or leaves its tables unavailable

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** It failed at a transaction above 1 GiB. After an accepted restore of the upstream it waited forever. After a gap, `DROP SOURCE` did not release complete tables.

**Cause.** One upstream transaction was always one transaction of the cluster. Changes with low LSNs were passed as repetitions before their END record showed the restore. `SourceState.revealTables` kept the flag for partial contents.

**Fix.** From 512 MiB on, a transaction is saved in parts to hidden tables, each with its change counts, so that a restart continues. A change whose commit time is new is no repetition, and an accepted restore clears the saved LSNs. The flag is reset, and a new source's snapshot replaces the partial tables of a dropped one.

**What remains.** A transaction that Debezium has renumbered cannot save its progress, and keeps the limit of 1 GiB (R290).

**Test.** `TransactionAssemblerTest.appliesOneLogEquallyInAnyInterleaving`, which also commits each change as a part, `releasesCompleteTablesAfterAGapInTheAttemptOfTheSnapshot` and `replacesThePartOfADroppedSource`.
