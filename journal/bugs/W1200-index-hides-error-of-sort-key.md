# W1200: an index hid the error of a later sort key

**Found by** an independent model-run test of the SQL fixes. It was a rest of [W1105](W1105-index-hides-error.md).

**How it showed.** `ORDER BY rank, 10 / quantity LIMIT 2` returned rows once `rank` had an index, and failed without it.

**Cause.** The search by the first key checked only that the filter cannot fail. The shards also discarded rows without evaluating a costly later key, such as a cast from text.

**Fix.** The search does not apply if a key that the shards evaluate can fail. A costly later key that can fail becomes a conjunct of the scan's filter, which is true unless the key is an error.
A filter's work for each page is already bounded, and the shards still return only their first rows.

**Attempt.** Sending all rows to the gateway for such a key was undone, because it made plain queries fail ([R1281](R1281-limit-with-computed-key-exceeds-memory.md)).

**Cost.** Such a query uses no index for its order, and evaluates the key for each row. The gateway does so for a chunk whose keys exceed a page's work ([R1500](R1500-costly-sort-key-exceeds-memory.md)).
A concatenation alone does not count as failing: its limit of 16 Mi characters bounds memory, and PostgreSQL returns the rows too.

**Tests.** `IndexTest.reportsTheErrorOfARowBeyondTheLimitWithAndWithoutAnIndex` and `reportsTheErrorOfACostlyLaterSortKey`.
