# R100: a database that was replaced by renames was no gap

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A running source's database was renamed, and an earlier copy took its name. The source failed with PostgreSQL's error about the slot, but its tables stayed readable and the slot retained WAL.

**Cause.** Only a snapshot compared the database's OID. A resuming source relied on finding its slot, which every database of the server lists.

**Fix.** Every attempt compares the OID. The gap drops the slot.

**Cost.** One query for each attempt. A source that has reached the wrong database needs `RESNAPSHOT` also after the names are restored, as it does after reaching another server.

**Test.** `UpstreamFailureTest.stopsAfterACopyOfTheDatabaseHasTakenItsName`.

**Check.** In an independent model-run test on real processes, the renames were a gap that kept the rows, also while the source awaited a snapshot, and a source that `ALTER SOURCE` pointed at its renamed database continued.
