# W6: a block took another connection's relation for its own

**Found by** two independent model-run tests, of SQL transactions and with a history checker.

**Symptom.** After `BEGIN; CREATE TABLE draft` and another connection's `CREATE TABLE`, a query of `draft` returned the other table's rows or halted
the workers. A feed halted its gateway, and an insert got a false `23505`.

**Cause.** Both transactions take the catalog's next id. A relation counted as committed if the snapshot's catalog had its id.

**Fix.** `PendingCatalog.isUncommitted` tests the id against the next id of the catalog that the DDL is currently based on, which changes when `CREATE
TABLE IF NOT EXISTS` adopts a committed table. Queries, `SUBSCRIBE`, `EXPLAIN`, predictions and grant checks all use it.

A query after DDL now also waits for a backfill, and gets `40001` if a relation that it names differs at its snapshot. DDL without effect no longer
freezes the block's catalog.

**Test.** `PendingCatalogTest`.
