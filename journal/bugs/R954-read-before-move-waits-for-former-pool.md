# R954: a read before a move waited 10 s for a former pool that was down

**Found by** an independent model-run test of [W803](W803-read-before-move-hides-error.md)'s fix, which caused it.

**Cause.** The lookup of the view's former state waited for that pool's first timestamp on a restarted gateway. The wait was foreseen, and wrongly judged acceptable.

**Fix.** A pool that has published nothing to this gateway is not asked.

**Test.** `PoolFeedTest.readsBeforeAMoveWithoutWaitingForAFormerPoolThatIsDown`.
