# W974: A fenced synchronous primary opens feeds and reports producers' sequences

**Found by** an independent model-run test of W840's fix.

**How it shows.** It refused a new view's HTTP feed as undefined. If it issued no timestamps, it also gave the old rows and the old `last_sequence`.

**Cause.** W840's proof covered fetches of the catalog, but the HTTP and Java feeds and that request read the sequencers by other calls.

**Fix.** They wait for the same proof. **Cost:** 100 to 200 ms for each of them, in that mode.

**Tests.** `StalledLogReadTest.refusesCatalogOfFencedSynchronousPrimary` has the sequence and the call that the feeds use, but not their endpoints.
