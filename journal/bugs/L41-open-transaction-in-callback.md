# L41: the Java client stored another row's value

**Found by** an independent model-run test of the clients.

**How it showed.** A listener committed, began the next transaction, and left it open until a later event. Rows got a later row's text and were acknowledged, or their futures never completed.

**Cause.** The linger timer used `tryLock` to find out whether a transaction is open. The lock is reentrant, so that succeeded when a callback on the timer's own event loop held it. Building
the segment then swept the pooled values of the unfinished change.

**Fix.** The timer also treats its own thread's hold as an open transaction. No other caller probes the lock; the blocking ones already refuse a thread that holds it.

**Cost.** As on any other thread, unsent commits wait while such a transaction is open. Wrong values that were stored cannot be detected afterward.

**Test.** `ClientCallbacksTest.keepsTheValuesOfATransactionThatStaysOpenBetweenCallbacks`.
