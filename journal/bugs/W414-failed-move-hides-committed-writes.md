# W414: `COMMIT` gets an ordinary error after its writes have committed

**Found by** an independent model-run test of the client interfaces.

**How it showed.** A transaction had an `UPDATE` and a move between pools, which another session canceled. `COMMIT` got `22000`, and the balance had changed.

**Cause.** The waits that follow a commit threw their errors as they were, partly from within the loop that retries the commit.

**Fix.** `PendingCatalog` notes the commit, and turns every later failure into `40003` with the cause in its message. The exception is a lone statement whose backfill or move
fails. A failure to fetch a vote's outcome is `40003` too. A notice would be lost in an implicit transaction.

**Tests.** `FailureAfterCommitTest.reportsAFailedWaitAsAnUnknownOutcome`. The session now commits and waits in two calls, so `ConcurrentCreateTest` and `DropDuringBackfillTest`
intercept `commitCatalog`, and `LongBackfillTest.commitsOtherChangesAtOnce` sees its canceled wait after the commit.
