# R959: an old prepared statement got `40001` in a block after unrelated DDL

**Found by** an independent model-run test of the fix of W952, which caused it.

**How it showed.** The statement was prepared before its column became `bigint`. It failed once any DDL followed the block's first read.

**Cause.** The types were compared whenever the snapshot's catalog was not the newest, which stood in for the one that had described the statement.

**Fix.** The statement keeps that version, and is checked only under an earlier one.

**Test.** `StaleDescriptionTest.keepsTheTypesOfAStatementThatIsOlderThanItsSnapshot`.
