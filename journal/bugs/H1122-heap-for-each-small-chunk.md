# H1122: reads of many small chunks took uncounted heap

**Found by** an independent model-run test of [H402](H402-truncate-of-small-chunks-exhausts-heap.md)'s fix, as a lead from reading the code, after an `UPDATE` of 3 million one-row chunks had been stopped after 6 minutes.

**Cause.** A cached part had a map entry, a record and an array for each chunk, so the 10 MB of a shard's cache could take over 50 MB. `listTimeRanges`, which estimates the work of a new retention, had an object for each chunk in memory before it merged them.

**Fix.** A part keeps its stored bytes and 12 bytes for each chunk. Weighing a decoded part by its heap was rejected, since reading ahead would then evict the part that a scan is in. The time ranges are merged as they are read.

**Not reproduced.** The slow `UPDATE`: before this fix, 3 of 6 million indexed chunks took 41 s on a heap of 256 MB, and a new retention 14 s. No worker ended.

**Cost.** Each read of a cached chunk copies its bytes.

**Tests.** `ChunkLogTest.cachesPartsOfSmallChunksWithoutAnObjectForEach`, `TimeRangeTest`. The first fails with the former `ChunkPart`, and the second if the ranges are not merged as they are added. No test measures the transient heap of `listTimeRanges` itself.
