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
causes a snapshot. As the docs say, a membership is identified by its 32-bit OID, so one that gets exactly a saved OID after a wraparound is taken for the old one if that has vanished.

**Test.** `TransientMembershipTest.noticesEachBriefMembershipWhateverItsOid`.
