# R1281: `ORDER BY score, a || b LIMIT 5` exceeded the query's memory

**Found by** an independent model-run test of the latest fixes. The fix of [W1200](W1200-index-hides-error-of-sort-key.md) caused it, before any release.

**Cause.** A concatenation counts as fallible, so the shards no longer reduced their pages, and the gateway kept all 3 million rows.

**Fix.** That half of the fix is undone: it refused plain queries to report the error of a row that is not in the result.

**Test.** `IndexTest.receivesFewRowsForAggregatesLimitsAndJoins`.
