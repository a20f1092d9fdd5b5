# H55: retracting the minimum of a very large group ended all workers

**Found by** an independent model-run test of the incremental operators, from reading the code.

**How it showed.** A view had `min(event_id) ... GROUP BY region`, and one region had 13,000,000 rows. After a `DELETE` of the row with the minimum, both workers exited with `OutOfMemoryError` in their
512 MB heaps, and again at the next start. Deleting another row passed.

**Cause.** `ArgumentReader` listed the ids of all the group's stored rows, and summed their weights in a hash map that was sized for all of them. That is 25 to 50 bytes of heap for each row, which
`max_operator_heap` did not count, so the view was not suspended either.

**Fix.** `DeltaTable.findRows` yields one bucket at a time. A row and its retraction share a bucket, so each is consolidated by itself, and only the best values are kept. With several arguments a value can
recur in other buckets, and `TopRows` adds up its weights. Charging the map instead would have suspended views that worked. Nothing stored changes.

**A sibling.** `AppendedSide` listed the ids of all rows with one join key, at up to 10 bytes each while the list grew. It uses the same method.

**Cost.** A group of several buckets is read twice for each refill of its reserve, first to count its values.

**Tests.** `RetainedHeapTest.findsTheNextMinimumOfALargeGroupInBoundedHeap` failed before the fix. `sumsTheWeightsOfAValueThatRecursInSeveralBuckets` checks the results.

**Check.** An independent model-run test on real processes compared `min`, `max` and hot-key join views, their feeds and `AS OF` reads with PostgreSQL, over 30,000 and 1,300,000 rows with restarts and a rescaling, and found no difference; it did not repeat the heap exhaustion.
