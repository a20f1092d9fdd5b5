# L45: a second brief membership lost rows after a wraparound of OIDs

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** The upstream's OIDs had wrapped around, and another consumer's slot lagged. The first brief, filtered membership of a mirrored partition's root caused a snapshot. The second lost a row.

**Cause.** The first membership's [index entry](../deleted-catalog-rows.md) outlasts the snapshot. To tell later ones from it, the source saved the highest OID of any membership, and so assumed that OIDs rise.

**Fix.** It saves the OID of each deleted membership, which it finds by bisection. A deleted membership with any other OID is new.

| Option, by reasoning | Verdict |
|---|---|
| Save the number of entries | An old entry that vanishes hides a new one. |
| Wait until the old entry is gone | Another consumer's slot would keep the tables unavailable without bound. |

**Cost.** Only if such an entry precedes a snapshot: up to 64 index scans and one position for each deleted membership. While the entry lasts, each verification needs two more scans, and removing any table from any publication
causes a snapshot.

**Test.** `TransientMembershipTest.noticesEachBriefMembershipWhateverItsOid`.

**Second fix, in part.** The saved OIDs lasted until the next snapshot, so a membership that got one of them after any later wraparound was missed. PostgreSQL assigns an OID again only once its old entry is gone,
so each verification now forgets the OIDs without an entry. That costs one more scan while any is saved, and can err only toward a snapshot. The test is `noticesAMembershipWithTheOidOfOneThatItHasSeenVanish`,
which writes the catalog row directly instead of consuming 4 billion OIDs.

**Third fix, in part.** The old entry could vanish, and its OID be assigned again, during one disconnection. The OIDs are no longer saved: they hold only for the connection that took the snapshot. The cost is a snapshot at each
reconnection while the entry lasts. The test is `noticesAMembershipWithTheOidOfOneThatVanishedDuringTheDisconnection`.

**Still open.** The same between two verifications on one connection, which are about 100 ms apart except in a pause or a snapshot. Another slot must have retained the old entry for 4 billion OIDs until then.
No reading of the catalog can fix that. The only observable of a deleted row is the number of its index entries under each key, and both memberships have the same keys in every index of `pg_publication_rel`, and with the same filter
also of `pg_depend`. The filtered change leaves nothing in the stream. So this history looks the same as one in which the old entry has stayed, and a source must take a snapshot in both or in neither.

| Option, by reasoning | Verdict |
|---|---|
| A snapshot in both | Sound, but the tables are unavailable for as long as any other slot lags, and on a standby until a manual `VACUUM`. `noticesEachBriefMembershipWhateverItsOid` forbids that. |
| The OID counter of `pg_control_checkpoint()` | It is that of the last checkpoint, so an OID just ahead of it may be new or 4 billion OIDs old. |
| Trust the entry while no slot's `catalog_xmin` advances | The entry's `xmax` is unknown, so nothing shows that a slot is what retains it. |
| The catalog table's insert counter | It is flushed after the commit, by up to a minute, and absent on a standby. |

The expected failure is `noticesAMembershipWithTheOidOfOneThatVanishedSinceTheLastVerification`.

**Check of the second fix.** In an independent model-run test on real processes, three brief filtered memberships lost no row, two while another slot lagged and one after the source had forgotten their OIDs; no OID was reused.

**Check of the latest fix.** An independent model-run test on real processes saw the documented snapshot, and the right rows, after a reconnection to a standby with a deleted membership.

**Closed.** The source [refuses a table that is a partition](../postgresql-source-signature.md), the only kind that another membership can filter. `UnsupportedTableTest.refusesAPartition` replaces the tests above.
