# H46: `beginTransaction()` in a listener could deadlock the Java client

**Found by** an independent model-run test of the clients, by reading.

**How it showed.** A listener waited without limit for another thread's open transaction. If that thread then waited for a reply on the same event loop, neither continued, and
no timeout fired, because timeouts run on the event loop too.

**Fix.** An event loop waits for the producer's lock for at most the request timeout, 30 s by default, and then throws `IllegalStateException` like any other blocking call in a callback.
Refusing at once would have broken listeners that share a producer with threads whose transactions are short.

**Cost.** In that deadlock the event loop still stalls for the timeout. A callback can no longer outwait a longer transaction.

**Test.** `ClientCallbacksTest.endsAListenersWaitForAnotherThreadsTransaction`.
