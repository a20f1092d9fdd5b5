# L45: a second brief membership lost rows after a wraparound of OIDs

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** The upstream's OIDs had wrapped around, and another consumer's slot lagged. The first brief, filtered membership of a mirrored partition's root caused a snapshot. The second lost a row.

**Cause.** The first membership's [index entry](deleted-catalog-rows.md) outlasts the snapshot. To tell later ones from it, the source saved the highest OID of any membership, and so assumed that OIDs rise.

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

**Still open.** The old entry vanishes and its OID is assigned again between the same two verifications. That needs a disconnection, or another slot's lag, of 4 billion OIDs. The source can only count entries, and both
have the same OID, table and publication, so nothing that it reads differs. Distrusting the saved OIDs after each pause would report the case, but then every reconnection would cause a snapshot for as long as another consumer's slot lags.
The expected failure is `noticesAMembershipWithTheOidOfOneThatVanishedDuringTheDisconnection`.
