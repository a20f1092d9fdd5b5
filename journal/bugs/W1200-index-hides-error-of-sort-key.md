# W1200: an index hid the error of a later sort key

**Found by** an independent model-run test of the SQL fixes. It was a rest of [W1105](W1105-index-hides-error.md).

**How it showed.** `ORDER BY rank, 10 / quantity LIMIT 2` returned rows once `rank` had an index, and failed without it.

**Cause.** The search by the first key checked only that the filter cannot fail. The shards also discarded rows without evaluating a costly later key.

**Fix.** Neither shortcut applies if a key that it skips can fail.

**Test.** `IndexTest.reportsTheErrorOfARowBeyondTheLimitWithAndWithoutAnIndex`.
