# H59: a rescaling kept the memory of other shards' texts

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Workers went from 1 to 12 threads and then from 2 to 4. A table with texts of 1 KB grew from 109 MB to 1,320 MB on each worker, and all inserts were refused from then on.

**Cause.** `RowLoader` interned all values of a block before it dropped other shards' rows. Own and foreign values alternated in the pool's slabs, which are freed only when they are empty.

**Fix.** Such blocks are decoded into a staging pool with its own pages. Only the values of the shard's rows are copied, and the staging pool is freed after the source's last part. Nothing stored changes.

**Cost.** A shard's own long values are held twice until their table is restored, and a repeated one is hashed once for each part.

**Not fixed.** A later block may refer to any earlier value of 128 bytes or more, so the staging pool keeps all of them until the table's end. Dropping them needs a second read of their part, which was not attempted.
The case above therefore still fails: it peaked at 1,016 MB, and 20 of 186 writes were refused.

**Tests.** `ValueMemoryTest.keepsOnlyItsOwnValuesAfterARescaledRestore`, and the expected failure `holdsOnlyItsOwnLongValuesDuringARescaledRestore`.
