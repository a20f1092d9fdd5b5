# W56: a delayed attempt applies the later lines of a refused request

**[Producer epochs](../producer-epochs.md) have replaced** the fences that this note describes.

**Found by** an independent model-run test of the fix for W11.

**How it showed.** An attempt with two lines was delayed, and its retry got `permission_denied`. After a `GRANT` the producer sent only the first line. The delayed attempt then applied the second.

**Cause.** The sequencers dropped a fence once its number was used. The copy took that transaction for its own first line, and its second line met no fence.

**Fix.** The fence stays, and covers the later numbers. Two rules keep it from refusing more than it must:

- A request that has itself been admitted since the refusal is not a copy, so a long upload survives later DDL.
- A producer's fences are merged without lowering the newest one's catalog version. Otherwise one old refusal would fail each later correction of a malformed line on a pooled connection.

The gateway does not read a refused request to its end, so the fence cannot stop at that request's last number.

**Cost.** After a refusal and DDL, a connection that has been idle since before the refusal gets one retryable `outcome_unknown`, now for any number of that producer.
The 4,096 fences now fill up over time. The least recently refused producer's is then widened to its user, and covers only connections that are older than it.

**Tests.** `HttpProducerTest.doesNotApplyALaterLineOfADelayedCopyAfterTheRefusedLineIsSentAgain`; `ProducerTableTest.keepsARequestFenceForOtherStreamsAfterItsNumberIsUsed` and
`fencesEachRefusalOnlyUnderTheCatalogsAfterItsOwn`.
