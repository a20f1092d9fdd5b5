# R423: an ended Java producer throws `IllegalStateException`

**Found by** an independent model-run test of the client interfaces.

**How it showed.** A producer ended with an unsent commit and a large open transaction, whose next change threw "transactionCount=1 must be built first".

**Cause.** The end failed the unsent commits, but left their changes in the builder.

**Fix.** The segment is built whenever the builder has transactions, and discarded if their commits have failed.

**Tests.** `ProducerRefusalTest.failsALargeTransactionWithTheEndOfItsProducer`.
