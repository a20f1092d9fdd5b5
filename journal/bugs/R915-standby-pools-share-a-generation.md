# R915: Two pools of a standby can share a generation

**Found by** an independent model-run test of standbys, as a lead from reading the code. It was not seen on a cluster.

**Cause.** An imported failure can start a new generation, whose number was the pool's next version. The coordinator skips a version that is another pool's generation, because it finds a worker's pool by that number; the import did not.

**Fix.** The import skips those versions too.

**Tests.** `PoolHistoryTest`.
