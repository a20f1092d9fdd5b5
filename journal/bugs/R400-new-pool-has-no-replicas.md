# R400: a new pool got groups of one replica

**Found by** an independent model-run test of recorded histories.

**Cause.** `GroupMerger` splits a merged layout when workers return, and took the checkpoint's number of manifests for the count before the merge. A seed has the default pool's count. A restore onto fewer workers, and a restart just after a drain, could be split in the same way.

**Fix.** A merge stores the former count in the topology until the next checkpoint, and nothing else is split. An existing pool with such groups cannot be told from one that has lost workers, so the changelog has the step that merges them.

**Test.** `PoolAgreementTest.replicatesTheGroupOfANewPool`.
