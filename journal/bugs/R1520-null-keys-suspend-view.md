# R1520: the NULLs of the transaction that drops a `NOT NULL` suspend a join view (open)

**Found by** an independent model-run test of [W1380](W1380-drop-not-null-corrupts-feed.md)'s fix, which did not cause it.

**How it shows.** One transaction drops the constraint of a join key, and sets 8,000 rows to NULL. The view, which has one row, reports `limit_exceeded` until `REFRESH`.

**Cause.** The old operators get that timestamp's changes, and pair the NULL keys.

**Not fixed, and not attempted in code,** for the reasons of [R1382](R1382-former-query-suspends-replaced-view.md), which has the same cause.

**Test.** `FormerQueryLimitTest.keepsTheViewIfTheTransactionThatDropsANotNullWritesNullKeys`, an expected failure.
