# W822: a block read a table without its own writes after another session had replaced it

**Found by** an independent model-run test of the clients.

**How it showed.** After its first query, another session rewrote or swapped a table. The block inserted into it, and then stored a sum without that row, instead of getting `0A000`.

**Cause.** The check compared ids, but a write has the newest table, and a query that of the snapshot.

**Fix.** The query is also checked as the newest catalog binds it, which covers replaced views too. A query that only the snapshot can bind is refused if a written table has the name or the origin of one that it reads.

**Test.** `BindingConflictTest.refusesAQueryThatWouldMissAnOwnWriteAfterConcurrentDdl`.
