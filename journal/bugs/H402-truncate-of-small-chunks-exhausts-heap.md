# H402: deleting many small chunks ended the workers at every start

**Found by** an independent model-run test of storage.

**Symptom.** `TRUNCATE` of 2.5 million chunks of one row exhausted a heap of 256 MB, also in each replay.

**Cause.** `ChunkLog.replace` added about 170 bytes of uncounted heap for each chunk, in five collections, for at least 65 s.

**Fix.** No structure has a heap entry for a chunk. The sets are paged bitmaps, the queue of replacements and the addresses are in native memory, which is counted and spills, and a version refers to the run of its predecessor by a number. Ranges were rejected, because a delete of every second chunk has as many ranges as chunks. An index lookup also stops collecting changed chunks at its limit.

**Tests.** `ChunkLogTest.replacesManySmallChunksWithoutHeapForEach`, `ReleasedExhaustionIT`.
