# S1: an open transaction kept its grants after REVOKE and DROP USER

**Found by** three independent model-run tests.

**Symptom.** After `BEGIN; ANALYZE`, a dropped user found later values through row counts. An `UPDATE` that reads a column committed after `REVOKE
READ`.

**Cause.** Any DDL statement froze the block's catalog, grants included. The commit checked only `WRITE`.

**Fix.** Each statement is also authorized against the newest catalog. The transaction keeps all grants that its writes needed, and they are checked
against the strict snapshot of each prediction and against the catalog of the commit, with or without DDL.

**Test.** `PendingCatalogTest.authorizesEachStatementByTheNewestCatalog`, `CommitRequirementsTest`.
