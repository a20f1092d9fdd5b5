# R56: a corrected line is fenced on the connection that reported its refusal

**[Producer epochs](../producer-epochs.md) have replaced** the fences that this note describes.

**Found by** an independent model-run test of the fix for W11, which caused it.

**How it showed.** A reply ended with an `undefined_table` line. After `CREATE TABLE`, the same line on the same connection got `outcome_unknown`.

**Cause.** The connection's timestamp dated from the start of that reply. Its end would not do either, since the newest timestamp then often still equals the fence's.

**Fix.** The sequencers return the fence's timestamp, and the connection dates that producer's next request just after it. Each fence of a producer has a higher timestamp than the one before,
so a second refusal still covers that request.

**Cost.** A field in the response to `FenceRequests`.

**Tests.** `HttpProducerTest.appliesACorrectedLineOnTheConnectionThatReportedItsRefusal`; `ProducerTableTest.fencesARequestThatWasSentBetweenTwoRefusalsAtOneTimestamp`.
