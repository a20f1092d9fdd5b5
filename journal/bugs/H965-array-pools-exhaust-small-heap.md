# H965: recycled arrays exhausted a small heap

**Found by** an independent model-run test with large updates and replacements under ten views, on a heap of 256 MB with two shards.

**Cause.** Each shard kept up to 48 MB of arrays for reuse, whatever the heap, and no budget counted them. A heap dump had 82 MB of those beside 62 MB of unsaved feed history.

**Fix.** Below a heap of 1 GB the bound shrinks in proportion. The worker ran out of heap in 3 of 3 runs before, and in none of 3 afterward.

That bound was still for each shard, so many threads multiplied it. The open shards of a worker now divide 3/32 of its heap, also during a rescaling.

**Cost.** Large timestamps allocate more arrays if the heap has less than 512 MB for each shard.

**Tests.** `ArrayPoolTest` fails in three of its five cases without the bound. It does not reach the shard, so `RetainedHeapTest.dividesTheRecycledArraysAmongTheShardsOfItsBudget` was added: it retains 84 MB if the shard ignores the number of shards, and under 8 MB otherwise.
