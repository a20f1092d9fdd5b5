# H68: a window partition that has shrunk keeps its array, uncounted

**Found by** an independent model-run test of the charge for duplicates ([H57](H57-top-k-reserve-exhausts-worker-heap.md)), on real processes.

**How it showed.** One partition after another of a window over a join grows to 300,000 rows and shrinks to 20. After about 250, a worker with a heap of 512 MB exits with
`OutOfMemoryError`, and the view is not suspended. A restart recovers.

**Cause.** `SortedPartition` is charged for the size of its list, whose capacity never falls while the partition is cached.

**Fix.** A partition is charged for the largest size of its list. Once it has less than half of those rows, the list and the indexes of running maxima are trimmed.
The groups of `string_agg` use the same class.

**Test.** `RetainedHeapTest.freesTheArrayOfAWindowPartitionWhoseDuplicatesAreDeleted`.

**Check.** In an independent model-run test, a worker with a heap of 256 MB survived 170 such partitions, and windows and `string_agg` had the rows of PostgreSQL 18 after each of 90 writes that grew or shrank their partitions.
