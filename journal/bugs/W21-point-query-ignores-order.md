# W21: the Java client ignored a view's ORDER BY

**Found by** two independent model-run tests, of the clients and of views.

**Symptom.** `SELECT * FROM largest WHERE k = 1` returned unsorted rows, and `TIMESTAMP_COMPACTED` during a backfill.

**Cause.** The path for point queries checked neither the ordering nor that the view is active.

**Fix.** Both cases are left to a session.

**Test.** `PointQueriesTest.leavesAnOrderedViewToASession` and `leavesABackfillingViewToASession`.
