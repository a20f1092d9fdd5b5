# H896: the views that exceeded the heap limit together ended the workers

**Found by** the first fixture for [H412](H412-recursive-views-exhaust-heap.md): 150 views of 200 columns got the same 600 rows on a heap of 256 MB, and the fixed build also ran out of heap at every start.

**Cause.** An operator that the ledger failed still allocated the buffer that it had asked for, 1.6 MB here, and kept it until the end of the step. So the excess grew with the number of views.

**Fix.** An accumulator stops its failed operator before it allocates. An exchange is never unwound, so it drops the rows instead.

**Test.** `HeapLedgerTest.allocatesNoBufferForAnOperatorThatItFails`. A first test measured the bytes that the step allocates, which were mostly garbage from reporting 150 failures.
