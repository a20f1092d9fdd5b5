# H942: each time window kept uncounted buffers on the heap

**Found by** an independent model-run test of the workers, as a lead. It was reproduced on one shard, not as the exit of a real worker.

**How it showed.** 100 views with a time window kept 220 MB after one load of 200,000 rows with the same time.

**Cause.** Each `CrossingLog` had its own codec, whose buffers grow to the largest entry and never shrink.

**Fix.** The operators of a shard share one.

**A failed attempt.** The first test had 300,000 rows and passed without the fix, because a step above 8 MB bypasses the log.

**Test.** `RetainedHeapTest.keepsNoBuffersOfTimeWindowsAfterALoadWithOneTime`.
