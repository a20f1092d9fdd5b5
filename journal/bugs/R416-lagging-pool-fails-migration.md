# R416: beside a lagging pool, `ALTER` with an `UPDATE` of an expiring table always failed

**Found by** an independent model-run test of pools.

**Cause.** Such a commit must directly follow the timestamp at which it has paused the input. `ALTER` also needs every pool to have computed the previous timestamp, so the leader issued one more in between, and the commit was refused.

**Fix.** A pause begins only after a timestamp that all pools with views compute.

**Cost.** One more step of a lagging pool for a transaction with DDL and writes that needs no barrier.

**Test.** `PoolAgreementTest.pausesInputAfterATimestampThatAStoppedPoolComputes`.
