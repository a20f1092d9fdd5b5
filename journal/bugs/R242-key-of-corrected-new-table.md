# R242: a new table's rows cannot be corrected before its primary key is added

**Found by** the model-run development of rewrites, which listed it as a limit.

**How it shows.** One transaction creates a table, updates it or deletes a duplicate, and adds the key. It gets `0A000` or `23505`, and nothing is applied.

**Cause.** The workers apply all of a transaction's writes under the table's last definition.

**Not fixed.** The gateway would have to replace the table's statements by their resulting rows, within chunks that hold other tables' statements, whose indexes and row counts are the conditions of the commit.
The workers must not abort a transaction with DDL, so a mistake there would lose its writes. A commit before `ADD PRIMARY KEY` avoids it.

**Tests.** `TableRewriteTest.addsAKeyToANewTableAfterAnUpdate` and `addsAKeyToANewTableAfterADuplicateIsDeleted` are expected to fail.
