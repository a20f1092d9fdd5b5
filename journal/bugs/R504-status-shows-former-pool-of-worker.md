# R504: the status showed a moved worker in its former pool

**Found by** an independent model-run test of the workers.

**Symptom.** A worker that was restarted in another pool, and served it, was reported as unresponsive in its former one.

**Cause.** A layout keeps a silent worker until it has a successor, so both pools listed the address, and the report merges by address.

**Fix.** A pool's status omits a member that reports to another pool.

**Test.** `PoolAgreementTest.reportsAMovedWorkerOnlyInItsNewPool`.
