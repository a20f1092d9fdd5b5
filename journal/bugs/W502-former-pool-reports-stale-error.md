# W502: a former pool's stale error made a feed of both pools lose changes

**Found by** an independent model-run test of the core. A pool that backfills another move keeps the operators of a view that has left it. Their errors withheld the healthy
view's changes, and a resume, which asks only the serving pool, then skipped those.

**Cause and fix.** Those of [R418](R418-failed-move-ends-feed.md).

**Test.** `TimestampMergerTest.ignoresErrorsOfViewThatHasLeftThePool`.
