# W953: a block's first query missed its own write after another session had replaced the table

**Found by** an independent model-run test of the fix of W822.

**How it showed.** The query's sum lacked the block's insert. Only the later `COMMIT` got `40001`.

**Cause.** The check looked the written tables up in the newest catalog, so it knew only a written table that is newer than the read one.

**Fix.** It uses the written tables as they were bound, which covers both orders.

**Test.** `BindingConflictTest.refusesAFirstQueryOfATableThatHasReplacedAWrittenOne`.
