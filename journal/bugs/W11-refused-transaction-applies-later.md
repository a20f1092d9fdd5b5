# W11: a transaction is reported as not applied, and is applied later

**Fixed by [producer epochs](../producer-epochs.md):** a final refusal ends the epoch that every copy names. The rest of this note describes the partial fixes that they replaced, and why those could not suffice.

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
4. The refusal of an HTTP line is logged before it is reported (`FenceRequests`), with the newest timestamp and the request's catalog version. Each entry carries a timestamp
   from before its request: the one at which its connection was accepted, or last got a response with no request waiting. Under a later catalog, the sequencers answer
   `outcome_unknown` to an entry for that number whose timestamp is not above the fence's. That covers a partition, HTTP/1.0 and a proxy that holds its connection open.
   Beyond 4,096 fences, the oldest is widened to its user instead of being forgotten. W56, W57 and R56 correct this fence.
5. `sequence_gap`, and any other refusal of a line that skips a number, is logged as well (`FenceGap`, `GapFences`). Each entry carries a timestamp from before its gateway found the client
   connected. The sequencers answer an older entry with `Mismatch`; its gateway reads the fence, checks the connection again and resubmits. So a submission that was delayed
   between gateway and sequencers is dropped if its client has left, and a live request sees no error. The fence of point 4 was rejected for this case: it would answer
   `outcome_unknown` on every pooled connection after a gap, with no DDL at all.
6. Point 4 caused a regression, which an independent model-run test of the core found: a corrected line on a new connection got `outcome_unknown` in 6 of 48 runs. A gateway learned
   that a connection followed a refusal only from a later timestamp, up to 200 ms afterward. Now `FenceAnnouncer` tells all gateways of the fence, and each polls its backlog, before the refusal is reported.
   Delaying the refusal until the next timestamp has reached them would have cost about 300 ms each time, and would still have been a race.

A fence by tickets that a gateway takes when it reads the request was designed and dropped: in case 2 the paused gateway has not read the request yet. A fence without the
catalog condition would fail the ordinary correction of a malformed line on a pooled connection.

**What remains.** A proxy that forwards the copy on a connection which it has opened or used since the refusal; likewise a pipelined copy that arrives just after an earlier response.
Such a request equals the one that a producer rightly sends after a `GRANT`. After `sequence_gap`, so does a copy on any connection that the gateway sees as open: it equals the next request on a pooled one.

No server can fix this. Take two runs: in one the producer gets a refusal, the cause is corrected, and it sends the line again; in the other it stays silent, and a proxy forwards a copy at the same moment. The
gateways receive the same bytes. The contract says that a refused line uses no sequence number, so the first run must apply the line, and the second then does too. The refusal cannot
be withheld either, since nothing has yet reached the cluster that shows an earlier attempt. Only an attempt number in the request would tell them apart, and existing producers send none.

| Option | Verdict |
|---|---|
| Keep the refusal in the log, and refuse the same content for good | A producer that repeats its line until the `GRANT` never continues. |
| Answer the first k repetitions with `outcome_unknown` | A client that has made k + 1 attempts defeats it, and every `curl` after a `CREATE TABLE` fails k times. |
| `outcome_unknown` for each refusal that DDL could reverse | That is every malformed line, which is promised a refusal with its column and value. A producer would retry it without end. |

The copy still applies only once, and only if the producer has not used its number for something else.

**Cost.** The codes above, 250 ms for a producer that half-closes, and a quorum write and a call to each gateway for each refusal of an HTTP producer. A gateway that stops answering delays refusals by 500 ms, once in 10 s, until it counts as down.
After a gap, the producer's requests of the next 100 ms may take another round trip. After a refusal and DDL, each connection that was idle
since before the refusal gets one retryable `outcome_unknown` for that number.

**Tests.** `IngestMemoryTest.refusesWhatExceedsTheLimitRetryablyAndReleasesEverything`, `HttpProducerTest.doesNotApplyARequestWhoseClientHasClosedTheConnection` and
`ProducerStreamsTest.reportsARefusalAfterAFailoverAsFinalOnlyIfItIsFenced`, with `ProducerTableTest`. For the fence of requests,
`HttpProducerTest.doesNotApplyADelayedCopyOfARefusedRetry` and `doesNotApplyADelayedCopyToATableThatIsCreatedAfterTheRefusal`.
For point 5, `doesNotApplyADelayedSubmissionWhoseRetryGotASequenceGap` and `appliesTheLinesOfAnOpenUploadPastANumberThatGotASequenceGap`; for point 6,
`appliesACorrectedLineOnANewConnectionRightAfterTheGrant`. `doesNotApplyACopyThatAProxyForwardsOnANewConnection`, `doesNotApplyAFirstAttemptWhoseHandshakeIsDelayed` and `doesNotApplyACopyOnAnOpenConnectionAfterASequenceGap` show what remains.
