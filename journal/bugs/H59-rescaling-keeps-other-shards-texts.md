# H59: a rescaling kept the memory of other shards' texts

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Workers went from 1 to 12 threads and then from 2 to 4. A table with texts of 1 KB grew from 109 MB to 1,320 MB on each worker, and all inserts were refused from then on.

**Cause.** `RowLoader` interned all values of a block before it dropped other shards' rows. Own and foreign values alternated in the pool's slabs, which are freed only when they are empty.

**Fix.** `ShardRowFilter` decodes such blocks into a staging pool with its own pages, which it empties after each part, and copies only the values of the shard's rows. A row may refer to a value of
128 bytes or more in any earlier block, so a first pass over the parts marks the ones that the shard needs. Nothing stored changes.

**An attempt that failed.** With one pass, the staging pool had to keep all long values until their table's end. The case above peaked at 1,016 MB, and 20 of 186 writes were refused.

**Cost.** A new shard reads and decodes the keyed state of an old shard twice, unless it takes all of that shard. It keeps 8 bytes for each long value of the table that it is reading.

**Tests.** `ValueMemoryTest.keepsOnlyItsOwnValuesAfterARescaledRestore` and `holdsOnlyItsOwnLongValuesDuringARescaledRestore`; `RescaledValueTest` checks the restored rows.
On real processes, growth from 1 to 2 workers after the same change of threads left 1,350 MB on each and refused 60 of 80 writes in build 5d6bf181. Now it leaves 75 MB and refuses none.

**Check.** An independent model-run test on real processes upgraded from both releases, went from 1 to 2, 3 and 2 groups with spilled state, and restarted; 6 tables and their views with long texts matched PostgreSQL at each step.
