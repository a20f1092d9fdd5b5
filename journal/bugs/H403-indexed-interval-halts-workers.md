# H403: one extreme interval in an indexed column halted the workers at every start

**Found by** an independent model-run stress test.

**Cause.** An interval beyond 2^31 months and 2^31 days has no normal form. `ChunkKeys` normalized it outside any operator, so nothing contained the exception. The bounds of a sorted join normalized it too, which suspended the view.

**Fix.** Such a value gets the key that every lookup includes. The bounds need only the length, so they no longer normalize. Any other exception in the maintenance of an index discards that relation's indexes until the next catalog, since an index only narrows scans.

A total normal form was rejected: `=` and `GROUP BY` use the same function, so logged statements would replay with other outcomes. They still report `22008` for such a value.

**Tests.** `ExtremeIndexKeyTest`, `ShardIndexesTest`.
