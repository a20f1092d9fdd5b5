# W237: a table that is replaced by its copy loses concurrent writes

**Found by** an independent model-run test.

**How it showed.** One transaction renamed a table, created its successor, copied the rows with `INSERT ... SELECT` and dropped the original. Rows that were
acknowledged between the copy and the commit were gone.

**Cause.** In PostgreSQL the rename locks the table. Here nothing does, and only rewrites checked their source at the commit.

**Fix.** The same check covers each table that a transaction copies from and also drops or renames.

**Test.** `SchemaChangeTest.refusesToReplaceATableThatWasWrittenAfterItsCopy`.
