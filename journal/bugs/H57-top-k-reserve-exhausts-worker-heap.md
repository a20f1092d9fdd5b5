# H57: the reserve of a top-k view was not counted, and could end all workers

**Found by** an independent model-run test of the incremental operators, from reading the code.

**How it showed.** 16 views selected the first 10 to 25 rows of a table with 300,000 rows of 61 columns. The rows were deleted in that order, 2,000 at a time. After about 52,000, both workers exited with
`OutOfMemoryError` in their 256 MB heaps. Deleting from the other end passed.

**Cause.** `TopRows` doubled the reserve each time that it ran out, up to an eighth of the partition. `TopKOperator` charged only `INITIAL_RESERVE` rows for it,
so `max_operator_heap` did not see the growth. `ExtremumOperator` charged a constant for its reserve too.

**Fix.** Both charge the reserve's capacity. At each refill it is limited to 1/64 of the heap's remaining room for caches, but may always reach 1/1,024 of the partition, so a deletion still costs amortized
constant time. The selected rows do not depend on the capacity, so replicas with different heaps agree. Nothing stored changes.

**A sibling.** A block of `SortedRows` kept its array of 128 rows until its last row was deleted. It now shrinks when it is less than half full.

**Another sibling.** The sorted rows of a window or a `string_agg` repeat each duplicate, but only distinct rows were charged. A partition of 20 million equal rows took 160 MB, uncounted.
Duplicates now cost 4 bytes each while cached, and 8 are checked before a list grows, so such a view is suspended instead. Tests: `RetainedHeapTest.chargesTheDuplicatesOfACachedWindowPartition` and
`suspendsAWindowWhoseDuplicatesExceedTheHeapLimit`.

**Cost.** With little room, the partition is scanned more often: up to 1,024 stored rows are read for each deleted one, instead of 8. Reserves now take part of the half of `max_operator_heap` that caches may use.

**Test.** `RetainedHeapTest.keepsTheReserveOfATopKViewWithinItsCharge`. Its engine had no heap limit and now has one of 400 MB, since the bound follows from it. It also checks the charge and its release.

**Check.** An independent model-run test on real processes compared seven top-k views with PostgreSQL while their first rows were deleted and updated, with restarts and a rescaling, and found no difference; it did not repeat the heap exhaustion.

**Check.** An independent model-run test of the charge for duplicates found correct rows after rescalings, and H68.
