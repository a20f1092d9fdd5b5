# H413: reading many named snapshots exhausted the gateway's heap

**Found by** an independent model-run stress test.

**Cause.** The cache weighed a decoded catalog by its compressed encoding, and concurrent first reads each decoded their own.

**Fix.** It uses the estimate that limits the definitions, and concurrent reads share one load. Each transaction that reads a snapshot counts the catalog's size
towards its query heap, since the cache may drop it meanwhile.

**Cost.** Transactions that share one large catalog each count it, so fewer of them run at once before `overloaded`.

**Test.** `SnapshotMemoryIT.readsManySnapshotsOfALargeCatalog`, which also opens a block on each.
