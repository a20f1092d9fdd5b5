# R829: adding a column and the primary key to a new table got `XX000`

**Found by** an independent model-run test of the clients.

**How it showed.** One transaction created a table, and ran `ADD COLUMN id int, ADD PRIMARY KEY (id)`.

**Cause.** The rewrite makes the column an original one, and `NotNullChecks` asked for its initial value.

**Fix.** It asks only for that of an added column. The table has no rows, since the rewrite refuses a written one.

**Test.** `TableRewriteTest.addsAColumnAndItsKeyToANewTable`.
