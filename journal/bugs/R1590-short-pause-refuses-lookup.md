# R1590: a short pause of the former pool refused a lookup in a large view

**Found by** an independent model-run test of [R1522](R1522-read-waits-for-paused-former-pool.md)'s first fix, which caused it.

**How it showed.** During a pause of 5 s, a lookup before the move of a join view of 2 million rows got `54000`. It had waited and answered before.

**Cause.** The pool was given up after 1 s, and the whole view was then evaluated, as in [R1521](R1521-lookup-evaluates-whole-moved-view.md).

**Fix.** It is awaited until it has published nothing for 10 s, like the pool of any other read.

**Test.** `PoolFeedTest.readsBeforeAMoveWhileTheFormerPoolIsPaused`, with a pause of 5 s.
