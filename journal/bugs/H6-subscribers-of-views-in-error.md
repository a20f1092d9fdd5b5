# H6: subscribers of views in error stalled all reads, or ended the gateway

**Found by** an independent model-run stress test. 1,000 subscribers that resumed while 250 views were in error never got an event, and other reads timed out. About 100 snapshots of one view in error
exhausted a heap of 1 GB.

**Cause.** Each pair of view and cursor searched the history backward for its last good timestamp, in pages whose size left out the errors of all views. A withheld snapshot was limited only for
each subscriber, and its decoded copy was in no account.

**Fix.**

- The gateway's timeline answers the search if it saw the error begin. It ignores row counts, so it no longer stores a state for each timestamp of a changing error.
- Otherwise the history is read in aligned windows, which all views and cursors share. Errors count toward the size of pages and chunks.
- All withheld snapshots, encoded and decoded, share a sixteenth of the heap. A further one gets `overloaded`, or `limit_exceeded` if it alone is too large.

**Cost.** On a 1 GB gateway, three feeds can wait with a withheld snapshot of 200,000 rows; the others retry.

**Tests.** `LongFeedTest.sharesTheSearchForTheStartOfErrorsBetweenViewsAndCursors`; `FeedIsolationTest.limitsTheMemoryOfAllWithheldSnapshots`.
