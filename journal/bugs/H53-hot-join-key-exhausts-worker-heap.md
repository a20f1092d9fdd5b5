# H53: thousands of wide rows with one join key ended all workers

**Found by** an independent model-run test of the incremental operators, from reading the code.

**How it showed.** A view joined a table of 1,200 integer columns without a primary key to a dimension. After about 4,000 rows with one join key, 38 MB in all, both workers
exited with `OutOfMemoryError` in their 1 GB heaps, and again at the next start. The same rows with 400 keys passed.

**Cause.** `BucketRewriter.storeRows` splits a bucket recursively, and gave the second child an array for all of the parent's rows. A path begins with the 32 bits of the group's hash, so one group's
rows stay together for 32 levels, and 32 copies were live at once. No limit counts them. The left side of a join with a unique right side and the input of `min` and `max` are stored this way.

**Fix.** The larger child keeps the parent's array, and the smaller one gets an array of its own size, so the live copies add up to less than the bucket. It costs a byte for each row and level.
Nothing stored changes.

**A sibling.** The bucket itself is copied to a buffer that each shard keeps, which took 77 MB for 10,000 rows of 1,200 columns. The limits on a bucket's rows are now divided by the number of
128-column parts of a row, up to 8. Such tables have more buckets and smaller packed blocks. Test: `StateHeapTest.rewritesWideRowsInSmallBuckets`.

**Test.** `StateHeapTest.splitsTheBucketOfALargeGroupWithoutACopyForEachLevel`, which allocated 627 MB for 19 MB of rows before the fix.
