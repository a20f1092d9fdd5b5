# W868: under a replica identity index, an update of the primary key keeps the old row

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** The table had the row under both keys, and the source was `running`. A delete whose index value is 0 or empty was missed too.

**Cause.** PostgreSQL logs no old row unless the index's columns change. The record equals that of an ordinary update.

**Fix.** Such a change names a key that the table lacks, which no other change does while the table has all upstream rows. `ExistingKeyCheck` collects the keys of the updates without an old row, looks them up
together before their transactions are sent, and stops the source at an absent one. The check begins with a row of the initial snapshot. It ends when rows may be missing: at a gap, a rejected record, a retention,
`start_offsets` or `allow_compaction`. It also ends at the first delete, whose key shows the identity, so repeated updates of deleted rows need no special case.

**Rejected.** Stopping at every update without an old row stops every table with the default identity. `lockstep.missed_updates` needs no lookup, but shows the miss only after its transaction is visible.

**What cannot be fixed.** These pairs of histories give identical records, and need different rows. The second of each is ordinary use.

| Records | With an identity index | With the default identity |
|---|---|---|
| No snapshot's row; insert 1; update 2 | The table was empty, and 1 became 2 | `snapshot.mode=no_data`, and row 2 is updated |
| Rows 0 and 1; delete `{id: 0, email: ''}` | Row 1 has the empty email, and is deleted | Row 0 is deleted |

**Not covered either.** An identity that becomes an index after the table's first delete, and sources of 0.2.0, which did not save whether their tables are complete. `all_changes_delivered` still confirms the identity.

**Cost.** Until its first delete, a table's updates need a strict read for each segment or 1,024 keys, unless `replica_identity_confirmed` is set.

**Test.** `DebeziumValueTest.stopsAtAChangeOfAKeyThatACompleteTableLacks`, `appliesOrdinaryUpdatesOfACompleteTable` and `appliesTheUpdateOfARejectedRow`.
`neverKeepsTheOldKeyOfAnUpdateUnderAnIdentityIndex` is the first pair, an expected failure.
