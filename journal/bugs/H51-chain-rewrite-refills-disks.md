# H51: a chain rewrite that did not fit refilled the log disks at every second checkpoint

**Found by** an independent model-run test of storage, as a lead from reading [R77](R77-chain-keeps-deleted-rows.md)'s fix. A unit test showed 50 rewrites in 100 attempts; it was not run on a cluster.

**Cause.** Only the attempt right after an abandoned one extended all chains. It succeeded, so the next tried the same rewrite.

**Fix.** `RewriteBackoff` remembers the size of an abandoned rewrite. For 1, 4, 16 and then 64 checkpoints, the rewrites together must be an eighth smaller. So a subset of the chains, or a chain after a further drop, is still
tried at once. A longer delay without that exception would have kept `DROP TABLE` from freeing the disks.

**Cost.** After space is added, the rewrite can wait for up to 64 checkpoints. While it does not fit, it still takes the free space for a few seconds once in 65 checkpoints, and after each restart.

**Test.** `ChainGarbageTest.retriesARewriteThatNeverFitsLessAndLessOften`.
