# W236: ADD PRIMARY KEY discards an UPDATE of the same transaction

**Found by** an independent model-run comparison with PostgreSQL.

**How it showed.** `CREATE TABLE`, `INSERT`, `UPDATE t SET k = k + 1` and `ADD PRIMARY KEY (k)` committed together, and `k` had its inserted values.

**Cause.** A new table takes its key without a copy. The workers apply the writes under the last definition, and never assign a key column.

**Fix.** That sequence gets `0A000`. It works with a commit before `ADD PRIMARY KEY`.

**Test.** `SchemaChangeTest.refusesAPrimaryKeyAfterAnUpdateOfTheNewTable`.
