# H55: retracting the minimum of a very large group ends all workers

**Found by** an independent model-run test of the incremental operators, from reading the code.

**How it shows.** A view has `min(event_id) ... GROUP BY region`, and one region has 13,000,000 rows. After a `DELETE` of the row with the minimum, both workers exit with `OutOfMemoryError` in their
512 MB heaps, and again at the next start. Deleting another row passes.

**Cause.** `ArgumentReader.sumWeights` lists the ids of all the group's stored rows, and sums their weights in a hash map that is sized for all of them. That is 25 to 50 bytes of heap for each row, which
`max_operator_heap` does not count, so the view is not suspended either.

**Not fixed.** No fix was attempted. Charging the map to the operators' heap would end the crash, but would suspend views that work today. A whole fix reads the group leaf by leaf,
since equal rows share a leaf, and keeps only the best values.

**Test.** `RetainedHeapTest.findsTheNextMinimumOfALargeGroupInBoundedHeap`, a known bug.
