# H5: scans of the past exhausted the workers' heap

**Found by** independent model-run tests of the workers and under stress: a dozen `AS OF` scans after an update of 1,000,000 rows, or one `FETCH` after a `TRUNCATE` of 26,000,000.

**Cause.** Each scanned timestamp indexed all later undo entries on the heap, and it indexed a whole timestamp in one task.

**Fix.** `UndoIndex` and `RemovedRows` are in native memory under the budget, and are freed with their lease. While the account is exhausted, older leases give way. `UndoLog.Cursor` stops at any entry;
a slice doubles from 131,072 entries to 1,048,576 while the scan is behind, so that it overtakes large steps. A sibling: a lookup by the first key column collected all removed rows of that
group, and now falls back to a scan above 65,536.

A `HashIndex` by position would have held the removals too, but deleting rows in scan order fills one probe run, in quadratic time.

**Cost.** The indexes count as state, and can make other pages spill.

**Tests.** `RetainedHeapTest.keepsTheIndexesOfPastScansOutsideTheHeap`, `RemovedRowsTest`.
