# R883: `REPEATABLE READ` refused a write from a view of constants

**Found by** an independent model-run test of the fixes of transactions. It was a regression.

**How it showed.** `INSERT ... SELECT` from a plain view without tables got `0A000` at `COMMIT`.

**Cause.** The commit took any snapshot for a read, and a query now takes one for the definitions of its views too.

**Fix.** Only a query that scans a table or a materialized view counts.

**Test.** `SqlSessionTest.writesConstantsUnderAnIsolationLevelThatDetectsConflicts`.
