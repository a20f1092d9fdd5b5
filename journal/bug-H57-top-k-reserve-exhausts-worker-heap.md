# H57: the reserve of a top-k view is not counted, and can end all workers

**Found by** an independent model-run test of the incremental operators, from reading the code.

**How it shows.** 16 views select the first 10 to 25 rows of a table with 300,000 rows of 61 columns. The rows are deleted in that order, 2,000 at a time. After about 52,000, both workers exit with
`OutOfMemoryError` in their 256 MB heaps. Deleting from the other end passes.

**Cause.** `TopRows.reloadReserve` doubles the reserve each time that it runs out, up to an eighth of the partition. `TopKOperator.estimateSummaryBytes` charges only `INITIAL_RESERVE` rows for it,
so `max_operator_heap` does not see the growth. `ExtremumOperator` charges a constant for its reserve too.

**Not fixed.** No fix was attempted. A reserve should grow only while the heap has room for caches, and be charged at its capacity.

**Test.** `RetainedHeapTest.keepsTheReserveOfATopKViewWithinItsCharge`, a known bug.
