# W1200: an index hid the error of a later sort key

**Found by** an independent model-run test of the SQL fixes. It was a rest of [W1105](W1105-index-hides-error.md).

**How it showed.** `ORDER BY rank, 10 / quantity LIMIT 2` returned rows once `rank` had an index, and failed without it.

**Cause.** The search by the first key checked only that the filter cannot fail. The shards also discarded rows without evaluating a costly later key.

**Fix.** The search does not apply if a key that the shards evaluate can fail.

**Still open** for a costly later key, such as a cast from text. Sending all rows to the gateway for it was undone, because it made plain queries fail ([R1281](R1281-limit-with-computed-key-exceeds-memory.md)).
The gateway would have to discard rows as it evaluates their keys. `IndexTest.reportsTheErrorOfACostlyLaterSortKey` is expected to fail.

**Test.** `IndexTest.reportsTheErrorOfARowBeyondTheLimitWithAndWithoutAnIndex`.
