# W235: concurrent DDL makes ALTER TABLE empty its table

**Found by** an independent model-run test with two sessions.

**How it showed.** One session widened `varchar(10)` to `varchar(20)`, and another committed `varchar(30)` first. Both succeeded, and the table had no rows.
`ALTER TABLE IF EXISTS ... ADD PRIMARY KEY` did the same to a table that was created meanwhile. After a swap of names, one table got the rows of the other.

**Cause.** After concurrent DDL the commit binds its statements again, but rows are copied only after the first binding. A statement that became a rewrite
replaced the table with an empty one. Likewise, `CREATE TABLE IF NOT EXISTS ... AS` could create its table without rows, or add them to another transaction's table.

**Fix.** Each binding must rewrite the same committed table, or none, and decide `IF NOT EXISTS` alike. Otherwise the commit gets `40001`. Copying again would
have to precede the transaction's later writes, whose outcomes the client already has.

**Tests.** `SchemaChangeTest.refusesAWideningThatConcurrentDdlTurnsIntoARewrite` and the three tests after it.
