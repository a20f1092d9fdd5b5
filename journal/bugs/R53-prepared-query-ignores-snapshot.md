# R53: in a block, the extended protocol could not read a dropped table of the snapshot

**Found by** an independent model-run test of the workers. After a block's first query, another session dropped a table. A query of it with a parameter got `42P01`, and the simple protocol returned its rows.
If the table had been created again with other types, the first execution got "cached plan must not change result type".

**Cause.** `SqlSession.prepare` described each statement against the newest catalog, but a query runs against that of its snapshot.

**Fix.** A query, a cursor or a `COPY TO` is described against the transaction's snapshot if there is one, and against the newest catalog if that fails. Writes keep the newest catalog.

**Cost.** A statement that is prepared in such a block has the old table's types. After the block it gets PostgreSQL's `0A000` if the new table's differ, like one that was prepared before the DDL.

**Tests.** `SnapshotCatalogTest.preparesAQueryAgainstTheSnapshotOfItsBlock` and `preparesAQueryAgainstTheAsOfOfItsBlock`.
