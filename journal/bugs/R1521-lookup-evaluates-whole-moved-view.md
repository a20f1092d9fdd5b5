# R1521: a lookup before a move is refused for a large view whose former pool is gone (open)

**Found by** an independent model-run test of [W1341](W1341-read-misses-error-of-former-pool.md)'s fix, which caused it.

**How it shows.** After the pool was drained and a gateway restarted, a lookup `AS OF` a time before the move got `54000` for a join view of 2 million rows, with a heap of 1 GB. It had taken 1.6 s.

**Cause.** The view's whole query is evaluated to find an error that the pool can no longer report, also if it has no expression that can fail.

**Not fixed, and not attempted in code.** Such a view can still be in error, as through an overflowed cell of its table, so skipping it would bring back W1341 there. That fix stays, since a wrong feed is worse than a refusal.

**Test.** `FormerErrorTest.filtersTheScansOfAViewWithoutFailingExpressions`, an expected failure.
