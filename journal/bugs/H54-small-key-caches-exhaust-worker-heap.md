# H54: thousands of small views with small integer keys ended all workers

**Found by** an independent model-run test of the incremental operators, from reading the code.

**How it showed.** A table had the ids 0 to 64,999, and 2,500 views selected 26 of its rows each. When the rows were inserted, both workers exited with `OutOfMemoryError` in their 1 GB heaps,
and again at the next start. The same rows with ids from 1,000,000 on passed.

**Cause.** Every stored table with a key of one word has a `SmallKeyCache`, an array on the heap that is indexed by the key. One lookup of a key from 32,768 to 65,535 grows it to 256 KB, however few rows the
table has. Each view has such a table on each shard, and no limit counted the arrays.

**Fix.** The caches of one shard share 8 MB, and a dropped table returns its part. A cache that cannot grow leaves the larger keys to the hash index. Nothing stored changes.

**Cost.** The first tables to grow keep their arrays, so with more than 32 full-size ones a later dimension table is probed through its hash index. That was not timed.

**Test.** `StateHeapTest.boundsTheLookupCachesOfManyTablesWithSmallKeys`, which kept 106 MB for 400 tables before the fix.
