# R78: `Producer.close(timeout)` outlasted its timeout

**Found by** an independent model-run test of the clients, by reading.

**Cause.** The timeout ended the producer, but `flush` waited for the lock that another thread's open transaction held.

**Fix.** A wait for that lock ends with the producer, within 50 ms. `flush` then reports the outcome of the last commit, and `beginTransaction` throws.

**Test.** `ClientCallbacksTest.closesAProducerWithinItsTimeoutWhileATransactionIsOpen`.
