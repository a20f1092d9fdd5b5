# H1145: `REVOKE` does not return while the default pool is down

**Found by** an independent model-run test of pools.

**How it shows.** The revocation took effect, but the statement waited for the workers, although the manual says that it waits for no pool.

**Cause.** All DDL waited until the default pool had published its catalog.

**Fix.** A change of users or grants alone waits for that at most 2 s. The gateways enforce it, and the wait for their catalog leases is unchanged.

Without any wait, the session's next read with `max_staleness` could be refused in a healthy cluster, since it must include the commit's timestamp.

**Test.** `PoolOutageTest.returnsFromChangeOfGrantsWhileTheDefaultPoolIsDown`.
