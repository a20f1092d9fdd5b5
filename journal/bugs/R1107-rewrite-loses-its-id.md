# R1107: a lone `ALTER ... TYPE` got `40001` beside sessions that used only other tables

**Found by** an independent model-run test, as a lead.

**How it showed.** With another session creating and dropping a table five times a second, 5 of 10 rewrites failed.

**Cause.** The rewritten table takes the catalog's next id, which its encoded rows name. A concurrent `CREATE` took that id first.

**Fix.** The repetition of [H200](H200-rewrite-conflicts-with-writers.md) covers this conflict too; 10 of 10 then succeeded. Reserving the id by a catalog change was rejected, because the workers take an id below the next one for that of a dropped relation.

**Limit.** A transaction that has reported a row count for its new table, as `CREATE TABLE ... AS` does, still gets the documented `40001`.

**Test.** `TableRewriteTest.repeatsOnlyATransactionOfDdlOnUnchangedDefinitions`.
