# H413: reading many named snapshots exhausted the gateway's heap

**Found by** an independent model-run stress test.

**Cause.** The cache weighed a decoded catalog by its compressed encoding, and concurrent first reads each decoded their own.

**Fix.** It uses the estimate that limits the definitions, and concurrent reads share one load.

**Test.** `SnapshotMemoryIT.readsManySnapshotsOfALargeCatalog`.
