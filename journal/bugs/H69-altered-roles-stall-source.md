# H69: a source stalls after many referenced roles are altered

**Found by** an independent model-run test of the connectors, which checked the fix of R114.

**Symptom.** One transaction changed the passwords of 1,000 roles, and wrote a row with each as a `regrole`. The source stayed `lagging` until the test ended, after
131 s on PostgreSQL 15 and 180 s on 18. It sent hundreds of thousands of catalog queries, and the upstream closed its replication connection. Without the password changes, the rows arrived in 1.3 s.
Before the fix of R114, they arrived with a snapshot, after 49 s. The machine was busy in all runs.

**Cause.** `ObjectNameVerifier.checkNewUses` reaches `CatalogIndexes.mayHaveRenamedOrDroppedRole` for each written role with a second index entry. Each call bisects all roles down to
every altered one, so the number of queries is quadratic.

**Fix.** The result does not depend on the name, so `checkNewUses` calls it once, after it has scanned all names.

**Test.** `ObjectNameVerificationTest.examinesAlteredRolesOncePerVerification`.

**Check of the fix.** An independent model-run test on real processes saw the rows of the 1,000 roles arrive in 4.2 s.

**Superseded.** The source now [refuses such columns](../postgresql-source-signature.md), and this code and its tests are deleted.
