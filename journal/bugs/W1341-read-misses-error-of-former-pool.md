# W1341: a read missed a moved view's error, and a feed from its cursor repeated changes

**Found by** an independent model-run test of the clients. It was a rest of [W803](W803-read-before-move-hides-error.md), which [R954](R954-read-before-move-waits-for-former-pool.md)'s fix had widened.

**How it showed.** A gateway restarted while a view's former pool was down. A filtered `AS OF` read within an earlier error returned rows. A feed from its cursor then delivered the changes that the error had withheld, which those rows included.

**Cause.** A former pool that could not be asked counted as reporting no error. The rows were right, but a feed assumes that the holder of a cursor within an error has the last good rows.

**Fix.** Unless the former pool confirms that the view had no error, the view's whole query is evaluated before the filtered one. A cursor that cannot be resumed would have protected the feed, but left the error missing.
A refusal would have made the read depend on a pool that may be gone.

**Cost.** While the former pool cannot be asked, a lookup before the move costs the whole view, and is subject to the limits of a query.

**Tests.** `FormerErrorTest`, and `PoolFeedTest.readsBeforeAMoveWithoutWaitingForAFormerPoolThatIsDown`.
