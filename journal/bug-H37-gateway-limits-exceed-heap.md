# H37: a gateway's memory limits add up to more than its heap

**Found by** a model's review of the [documented limits](documented-limits.md), and a lead of an independent model-run stress test.

**How it showed.** On build 5d6bf181, after a restart of the workers, one user opened cursors `AS OF` an earlier time on a view of 20 MB whose rows had all changed. The 34th found the
gateway's heap of 1 GB full, and failed with the permanent `54000` that every long statement gets then. The gateway did not exit.

**Cause.** Each reconstruction of a view could keep a sixteenth of the heap, in no account. Apart from that, the limits of queries (4/9, and an eighth more for small ones), feeds (1/4) and
ingest (1/4) leave nothing for the recent history, the HTTP input and the estimates' errors.

**Fix, in part.** A scan reports the heap that it retains with each result, and its query reserves that within its user's share. The same cursors now get `53000` at that share.

**Not fixed.** The sum of the limits. It takes at least two users' queries, the feeds and the uploads near their limits at once, which no test has produced; that the gateway can then exit is inferred.
Lowering a limit would refuse queries, feeds or changes of 30 MiB that work today. One account for all three needs a rule for which of them yields, and was not attempted.

**Cost.** One user can have about five reconstructions of the largest size at a time. Further ones get the retryable `overloaded`.

**Tests.** `ScanMemoryTest`. `MemoryLimitsTest` is the expected failure.
