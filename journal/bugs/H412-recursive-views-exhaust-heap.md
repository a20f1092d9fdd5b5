# H412: hundreds of wide recursive views ended the workers at every start

**Found by** an independent model-run stress test.

**Cause.** Each `RecursionOperator` kept a batch of up to 1,024 rows between timestamps, 8 kB for each column, which nothing counted.

**Fix.** It takes the batch from the shard's scratch arrays for each flush.

**A wrong guess.** As-of joins seemed to keep 2.4 MB each too. With 20 views, every shape of view showed that figure: it was the shard's array pool, which is bounded by 32 MB. After that pool has filled, none of seven shapes keeps a chunk.

**Tests.** `WideViewHeapTest`, `ReleasedExhaustionIT`.
