# H1221: A `GRANT` without effect waits for the default pool

**Found by** an independent model-run test of [H1145](H1145-revoke-waits-for-default-pool.md)'s fix.

**Cause.** That fix bounded the wait only if the users differ.

**Fix.** It is bounded whenever the relations, indexes, connectors and plans are all unchanged.

**Test.** `PoolOutageTest.returnsFromChangeOfGrantsWhileTheDefaultPoolIsDown`.
