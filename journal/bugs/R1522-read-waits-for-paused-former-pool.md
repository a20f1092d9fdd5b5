# R1522: a read before a move waited 21 s for each view of a paused former pool

**Found by** an independent model-run test of [W1341](W1341-read-misses-error-of-former-pool.md)'s fix, which had doubled the wait.

**Cause.** [R954](R954-read-before-move-waits-for-former-pool.md) skipped only a pool that had published nothing to the gateway. Any other was asked twice for each view, with the 10 s of retries of a read.

**Fix.** The lookup ends once the pool has not answered for 1 s, and has published nothing for 10 s. A first fix had 1 s for both, which caused [R1590](R1590-short-pause-refuses-lookup.md). The view's whole query is then evaluated, so the answer does not depend on that time.

**Still open.** Such a read still waits for the first 10 s of the pause, and for about 2 s for each view.

**Tests.** `PoolFeedTest.readsBeforeAMoveWhileTheFormerPoolIsPaused`, and the expected failure `readsASmallViewWithoutWaitingForItsPausedFormerPool`.
