# R1074: a Debezium source with a one-row table waits for a transaction

**Found by** an independent model-run test of the connectors.

**How it shows.** A confirmed source copies only some of the connector's tables, so it never sees the snapshot's last row. One of them has a single row. The tables stay unavailable while the upstream is idle.

**Cause.** Debezium marks that row as the first, which is also how a larger table's snapshot begins.

**Open.** Trusting the confirmation would end it. But the manual allows that option in `CREATE SOURCE`, and a snapshot that stalls after its first row would then show a part of a table. The records of the two cases are identical.

**Test.** `SnapshotEndTest.endsAtTheConfirmationIfATableHasOneRow` is the expected failure.
