# R415: `ALTER TABLE` was refused under a view grouped by the key, or after a dropped column overflowed

**Found by** an independent model-run test of schema changes.

**How it showed.** `ADD COLUMN` got `2BP01` under `SELECT customers.*, sum(amount) ... GROUP BY id`. A rewrite got `22003` for a column without a name.

**Cause.** The view's text was kept valid by a subquery in place of the table, which has no primary key. A rewrite copied dropped columns.

**Fix.** If the subquery does not bind, each `*` is expanded and the affected names are qualified, as the binder resolves them; the edit counts only if the plan is the same. An alias with a column list was rejected, because a later `DROP COLUMN` would shift its names. A rewrite stores the placeholder in dropped columns.

**Cost.** None.

**Test.** `DefinitionTest.altersATableUnderAViewThatGroupsByItsKey`; `DroppedColumnRewriteTest`.
