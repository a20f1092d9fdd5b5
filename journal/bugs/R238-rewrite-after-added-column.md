# R238: a rewrite fails after ADD COLUMN in the same transaction

**How it showed.** `ADD COLUMN` and then a converting `ALTER TYPE` got `42P01`, "relation with id=15 does not exist".

**Cause.** The copy looked up the added column's initial value in the pending catalog, from which the rewrite had already removed the table.

**Fix.** It uses the definition from before the statement.

**Test.** `SchemaChangeTest.rewritesATableToWhichTheTransactionHasAddedAColumn`.
