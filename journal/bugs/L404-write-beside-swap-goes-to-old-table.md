# L404: a write beside a swap of tables or columns goes to the old table or the dropped column

**Found by** an independent model-run test of schema changes, and a model-run design review.

**How it showed.** A transaction renamed a table and filled a new one under its name, or replaced a column by its copy. An `INSERT`, HTTP line or open block that was bound before
it was acknowledged after it, and only the old table or column had the value.

**Cause.** Changes name tables by id and columns by index. The commit checked only that the id still existed. HTTP producers alone compared names, and Java producers only when a
segment arrived.

**Fix.** A write keeps a `TableBinding`: the definition that it was bound against, and the columns that it names. It is never refreshed, and is checked under the catalog of the
commit. SQL gets `40001` and HTTP `unavailable` if a name denotes another table or column, or a named column is dropped. A Java producer's declarations are checked again at the
commit, for all chunks. That also makes a line that is under way during a rewrite retryable (R240).

**Attempts.** A conflict at every rename would be simpler, but the manual promises that a rename alone does not fail a writer. The generated test then found that a transaction
which copies a column and deletes the rows still committed after a concurrent move of that column, so a removal now also binds the copied columns.

**Cost.** HTTP lines do not record their columns, so dropping any column of a table refuses the lines that are under way. The event loop checks the tables of each HTTP or Java
segment once more.

**Tests.** `BindingConflictTest`, `ConcurrentSchemaChangeTest`, and `RandomInterleavingTest`, which compares two interleaved sessions with all serial orders.
