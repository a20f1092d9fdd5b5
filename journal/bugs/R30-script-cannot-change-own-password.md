# R30: a script could not change its own user's password

**Found by** an independent model-run test of the fixes in SQL sessions.

**Symptom.** `BEGIN; ALTER USER me PASSWORD 'new'; COMMIT` on `/v1/sql` was refused, because the password had supposedly changed.

**Cause.** The fix of S2 compared the login's verifier with the catalog that a statement is bound against, which includes the transaction's own DDL.

**Fix.** The verifier is compared only with committed catalogs.

**Test.** `PendingCatalogTest.endsALoginByAChangeOfItsPasswordOnlyOnceThatIsCommitted`.
