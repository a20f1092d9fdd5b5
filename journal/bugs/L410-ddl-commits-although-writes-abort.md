# L410: `COMMIT` gets `40001` and discards its writes, but commits its DDL

**Found by** an independent model-run test of schema changes.

**How it showed.** A block inserted, another session added a column and changed its default, and the block then read that column and dropped a table. It got `40001`, and the table
was gone.

**Cause.** The gateway padded the earlier inserts with the column's initial value, and the workers with its default, so the vote aborted a record whose catalog had committed. A
second write had refreshed the definition that the commit compared.

**Fix.** A transaction with DDL conflicts unless each table that it writes has the columns and defaults of every one of its bindings, at its first DDL and in each attempt of the
commit. No padding can then differ. Should a vote still abort such a record, the client gets `40003`.

**Cost.** A concurrent `SET DEFAULT` on a written table now also fails a transaction with DDL.

**Tests.** `BindingConflictTest.commitsNoDdlWithInsertsThatConcurrentDdlHasWidened`, `RandomInterleavingTest`.
