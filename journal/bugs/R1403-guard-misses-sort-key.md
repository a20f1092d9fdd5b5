# R1403: a `CASE` does not guard the sort key of an uncorrelated subquery

**Found by** a model-run comparison of ad hoc queries with views, after the fix of [W1200](W1200-index-hides-error-of-sort-key.md). An independent model-run test of that fix found it too, as R1501.

**How it shows.** `CASE WHEN false_for_all_rows THEN (SELECT id FROM t ORDER BY code::int LIMIT 1) END` reports the cast's error, where PostgreSQL returns NULL.
It did so before that fix too, except for a costly later key of an ad hoc query's row beyond the limit.

**Cause.** `FailingRows` withholds the rows whose partition keys fail, but not those whose sort keys do.

**Attempt.** Adding the sort keys hid the error. But the limit then no longer follows the scan, so the shards stopped reducing `(SELECT id FROM t ORDER BY rank * id LIMIT 1)`.
Such a query would keep a whole table in the gateway although nothing fails, as in [R1281](R1281-limit-with-computed-key-exceeds-memory.md), so the change was dropped.

**Test.** `NestedGuardTest.guardsTheSortKeyOfAnUncorrelatedSubquery` is expected to fail.
