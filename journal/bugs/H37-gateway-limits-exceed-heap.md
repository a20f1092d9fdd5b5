# H37: a gateway's memory limits add up to more than its heap

**Found by** a model's review of the [documented limits](../documented-limits.md), and a lead of an independent model-run stress test.

**How it showed.** On build 5d6bf181, after a restart of the workers, one user opened cursors `AS OF` an earlier time on a view of 20 MB whose rows had all changed. The 34th found the
gateway's heap of 1 GB full, and failed with the permanent `54000` that every long statement gets then. The gateway did not exit.

**Cause.** Each reconstruction of a view could keep a sixteenth of the heap, in no account. Apart from that, the limits of queries (4/9, and an eighth more for small ones), feeds (1/4) and
ingest (1/4) leave nothing for the recent history, the HTTP input and the estimates' errors.

**Fix.** A scan reports the heap that it retains with each result, and its query reserves that within its user's share. The same cursors now get `53000` at that share.

For the sum, all four accounts join one `HeapBudget` of 13/16 of the heap, with a further sixteenth for small reservations. Whichever would exceed it gets the retryable `overloaded`. Lowering the
single limits was rejected, because that would refuse queries, feeds or changes of 30 MiB that work on an otherwise idle gateway. Each limit can still be reached alone, and queries at their limit leave ingest or feeds their whole one.

A lead: closing a `GatewayServer` during an upload halted the node, since the acknowledgment was passed to an event loop that had ended. Only tests close a server. `ChannelTasks` now drops such tasks.

**Cost.** One user can have about five reconstructions of the largest size at a time. Further ones get the retryable `overloaded`. So can a large feed event or upload while the two other kinds are near their limits.

**Not shown.** No test on real processes has filled all accounts at once, before or after the fix. The sizes remain estimates.

**Tests.** `ScanMemoryTest`, `MemoryLimitsTest` and `DeltaBufferTest.overflowsRetryablyWhenOtherAccountsHoldTheBudget`. `MemoryLimitsTest` used to add up the limits, which still exceed the heap; it now checks their enforced sum. `GatewayAssemblyTest` checks that a real gateway joins the budget.
