# W868: under a replica identity index, an update of the primary key keeps the old row (open)

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** The table had the row under both keys, and the source was `running`. A delete whose index value is 0 or empty is missed too.

**Cause.** PostgreSQL logs no old row unless the index's columns change. The record equals that of an ordinary update.

**Fix, in part.** The confirmation without which no Debezium source runs now names the requirement. A user who confirms it wrongly still gets the wrong rows.

**Rejected.** Stopping at every update without an old row stops every table with the default identity. Stopping at an update of an absent key needs a lookup for each update, and such updates are ordinary during an incremental snapshot.

**Test.** `DebeziumValueTest.neverKeepsTheOldKeyOfAnUpdateUnderAnIdentityIndex`, an expected failure.
