# W23: one block read two definitions of a view

**Found by** an independent model-run test of SQL transactions.

**Symptom.** A block read 0.92, 0.95 and 0.92 from a view of constants that another session had replaced.

**Cause.** A query that scans nothing was bound against the newest catalog.

**Fix.** A query that names a table or view is bound at the transaction's snapshot, and fixes that snapshot if it is the first.

**Test.** `PendingCatalogTest.readsOneDefinitionOfAViewOfConstants` and `refusesASecondDefinitionOfAViewAfterOwnDdl`.
