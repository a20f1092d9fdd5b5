# R1106: a block got a false `40001` after another session had added a column and changed its default

**Found by** an independent model-run test of the clients, as a lead.

**How it showed.** The block had inserted a row before the DDL, and then filtered by the column. The statement missed that row, and the commit failed.

**Cause.** The gateway padded the insert with the column's initial value, and the workers with its default.

**Fix.** The gateway uses the initial value only for the transaction's own DDL, as the workers do.

**Test.** `ConcurrentColumnChangeTest.predictsTheDefaultOfAColumnThatWasAddedAfterAnInsert`.
