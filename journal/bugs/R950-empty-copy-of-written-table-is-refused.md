# R950: `CREATE TABLE AS ... WITH NO DATA` was refused for a written table

**Found by** an independent model-run test of the fix of W822, which caused it.

**How it showed.** After any read and a write to the source in its transaction, it got `0A000`.

**Cause.** The new check applied to each statement with a query, also one that is never run.

**Fix.** It applies only to a query that is run.

**Test.** `BindingConflictTest.copiesTheColumnsOfAWrittenTable`.
