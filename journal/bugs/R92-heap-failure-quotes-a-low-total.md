# R92: a heap failure quotes a total below the limit

**Found by** an independent model-run test of the workers: "all views together 54680074, which exceeds max_operator_heap=167772160".

**Cause.** `HeapLedger.checkGrowth` read the worker's total once for its decision and again for the message. Another shard could release its bytes in between. The decision was right.

**Fix.** It reads the total once. That costs nothing.

**Test.** `HeapLedgerTest.reportsTheTotalThatCausedTheFailure` releases the other shard's bytes at that point.
