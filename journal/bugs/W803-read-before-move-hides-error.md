# W803: after a move, `AS OF` returned rows of a view that was in error

**Found by** an independent model-run test of pools, from an earlier test's lead.

**Cause.** A timestamp before a move is read by evaluating the view's query. The optimizer pushes the reader's filter below the failing expression, and nothing asked the former pool for the view's state.

**Fix.** That state is looked up, and its error is reported.

That caused [R954](R954-read-before-move-waits-for-former-pool.md).

**Not done.** Evaluating the whole query before the filter would need no state, but would refuse a lookup in any large view with arithmetic. So a timestamp that no pool computed is still read like a plain view: the rows are right, and only
the error of a row outside the filter is missing. For a pool that is gone, see [W1341](W1341-read-misses-error-of-former-pool.md).

**Test.** `PoolsTest.reportsAnErrorThatAViewHadBeforeItsMove`.
