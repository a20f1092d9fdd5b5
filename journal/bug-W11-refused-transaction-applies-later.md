# W11: a transaction is reported as not applied, and is applied later

**Found by** independent model-run tests of network faults and of the documented limits.

**How it showed.** In each case an earlier attempt outlived the refusal of its retry.

1. An HTTP retry got `overloaded` while the first attempt waited in the leader's queue.
2. An HTTP retry got `permission_denied` or `undefined_table`. The operator corrected that, and a paused gateway then read and applied the first attempt, whose
   connection was long closed.
3. A Java commit failed with `PERMISSION_DENIED`. 4,096 other refusals evicted the fence on its stream, and a delayed copy applied after a `GRANT`.

**Cause.** A refusal was reported once no attempt was committed *yet*. Only Java streams were fenced, in a bounded set.

**Fix.**

1. An HTTP producer gets `outcome_unknown` for every failure that a retry can fix. The status is still 503, and the message names the cause.
2. Before each submission, the gateway checks that an HTTP producer's connection is open. If the input has ended, `ClientProbe` writes twice to tell a closed
   connection from a half-closed one.
3. A fence is kept in its producer's state, and is never evicted. If there is no room (16 for each producer, none before its first
   transaction), the refusal does not cover earlier connections, and a transaction that was sent on one fails with `OUTCOME_UNKNOWN`. The new command `FenceSequence` and a
   tagged field of the snapshot hold this; older fences replay as they were. A first version had no fences at all. It was truthful, but lost the definite answer after every failover.
   A second dropped a fence once another stream had used its number; but a replaying copy would take that transaction for its own, and continue with the next.

A fence for HTTP was designed and dropped. In case 2 the paused gateway has not read the request yet, so it would take its ticket after the fence.

**What remains.** A copy whose connection still looks open when it arrives, because a proxy or a partition delays the close for longer than the bytes, or because it
is HTTP/1.0, applies if the cause of the refusal was corrected meanwhile. It is byte for byte the request that a producer rightly sends after a `GRANT`, on an open
connection, so no gateway can accept one and refuse the other. The alternative is `outcome_unknown` for every invalid line. The copy still applies only once, and only
if the producer has not used its number for something else.

**Cost.** The codes above, and 250 ms for a producer that half-closes.

**Tests.** `IngestMemoryTest.refusesWhatExceedsTheLimitRetryablyAndReleasesEverything`, `HttpProducerTest.doesNotApplyARequestWhoseClientHasClosedTheConnection` and
`ProducerStreamsTest.reportsARefusalAfterAFailoverAsFinalOnlyIfItIsFenced`, with `ProducerTableTest`. `HttpProducerTest.doesNotApplyADelayedCopyOfARefusedRetry` shows what remains.
