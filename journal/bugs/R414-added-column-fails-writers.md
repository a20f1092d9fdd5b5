# R414: `ADD COLUMN` causes a false `40001`, and adding a column again ends Java producers

**Found by** an independent model-run test of schema changes, and one of recorded histories.

**How it showed.** A block with a query and an `UPDATE` or `DELETE` failed if the table gained a column, at every retry if the column was its own. `ADD`, `DROP` and `ADD` of a
column ended producers whose definition never had it.

**Cause.** The row digests and the lock ids of keyless rows covered all columns of the current definition. A reused name invalidated all definitions before the one that lost it.

**Fix.** From version 4 of the commit conditions, an added column counts only if it differs from its initial value, so a concurrent write to it still conflicts. Logged conditions
keep their hash. The earlier definitions also record added columns, and only those that had the name are forgotten.

**Attempts.** Hashing only the columns that the statement knew would let a `DELETE` destroy a value that its copy has not seen.

**Tests.** `AddedColumnRowCheckTest`, `ConcurrentSchemaChangeTest.endsAProducerOnlyIfItsDefinitionHasLostItsMeaning`.
