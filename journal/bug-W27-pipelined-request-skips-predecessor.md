# W27: a producer's second pipelined request applies without its refused first

**Found by** an independent model-run test of the documented limits.

**How it showed.** A competitor had used number 1. A debit with number 1 got `sequence_conflict`, and the credit that was pipelined behind it with number 2 was applied.

**Cause.** Each request is a stream of its own, and the sequencers chain only the entries of one stream.

**Fix.** A producer's error closes the connection, so nothing behind it is served. If the response had already started, its header has promised to keep the connection, and
a close would break the next request of a client that reuses it. Such a connection is closed only if another request has already arrived.

**An attempt that failed.** The connection remembered the failed number, and refused the producer's next request if that started after it. `VerifyIT` failed: a client with a
pool corrects the line on another connection, and returns to the first with a later number.

**What remains.** A pipelined request that arrives after the error line of a started response is served, and applies if another instance has used the numbers before it. On the
wire it equals the request of a client that has read the error and continues, which must be served.

**Cost.** A new connection after each refusal.

**Tests.** `HttpProducerTest.appliesNoPipelinedRequestAfterARefusedOne` and `appliesNoPipelinedRequestAfterOneWhoseLaterLineIsRefused`.
`appliesNoPipelinedRequestThatArrivesAfterTheErrorLine` shows what remains.
