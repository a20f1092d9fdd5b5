# W31: a view that joined one derived relation twice was wrong after a large timestamp

**Found by** an independent model-run test of the core, from reading the join's invariant. One `UPDATE` of 5,000 accounts left 44 of 49 sums wrong, on both replicas.

**Cause.** An index holds one row for each key, and applies its delta in chunks. If a key's new row came in an earlier chunk than the retraction of its old row, the table
had one row while the joins had received both. The first join's output reached the second join between those chunks and was paired only with the new row. The later retraction
then removed a pair that had never been inserted.

**Fix.** `UniqueTable.applyDelta` holds such new rows back until the rest of the delta is applied. Passing all retractions first would also do, but would split every update, which later operators
apply in place. The upgrade from semantics revisions 1 and 2 rebuilds the views over a join that follows another join with the same index.

**Cost.** One more lookup for each changed index row, in chunks that are not all updates.

**Tests.** `ChainedJoinTest` and `ShardTest.rebuildsOnlyTheChainedJoinsOfAnEarlierRevision`.
