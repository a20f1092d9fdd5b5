# R89: a few large deleted rows stayed in their table's checkpoint chain

**Found by** an independent model-run test of storage, as a lead from reading. It is what remained of [R77](R77-chain-keeps-deleted-rows.md).

**How it showed.** A table had 100 rows of 200 KB and 9,900 small ones. After the large ones were deleted, its checkpoint still had 20 MB.

**Cause.** The estimate of a chain's live bytes took all rows to be of equal size.

**Fix.** Each keyed table counts the bytes of the values of 128 bytes or more in its cells. The estimate falls with the table's size, if that has fallen further than its row count. Nothing stored changes.

**Cost.** A write reads the length of each value whose reference count it changes, which was not timed.

**Limits.** A repeated value counts for each cell but is stored once, so removing it can cause an early rewrite, and keeping it can delay one. Garbage from before the upgrade stays until its chain is next rewritten.

**Tests.** `ChainGarbageTest.releasesThePartsOfAFewLargeRowsAmongManySmallOnes`, `rewritesAChainOnceWhileItsValuesAreShortened` and `releasesThePartsOfValuesThatAreShortenedAfterARestore`.

**Check.** An independent model-run test on real processes found no wrong row in restores and rescalings after long texts were updated and deleted; it did not measure the freed space.
