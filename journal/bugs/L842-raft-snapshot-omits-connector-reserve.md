# L842: A Raft snapshot omits the connectors' reserve of producer ids

**Found by** an independent model-run test of the fixes to archives, before any release.

**How it shows.** In a cluster with 200,000 producer ids, a restart refused a source's published transactions, and its rows vanished.

**Cause.** The fix of S402 put its flag into a part of the snapshot that was written only if a prefix was retired.

**Fix.** The flag also causes that part.

**Tests.** `ProducerTableTest.reservesIdsForEachUserOfAFullCluster` now restores a snapshot.
