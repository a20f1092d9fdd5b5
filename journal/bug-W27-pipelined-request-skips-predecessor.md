# W27: a producer's second pipelined request applies without its refused first

**Found by** an independent model-run test of the documented limits.

**How it showed.** A competitor had used number 1. A debit with number 1 got `sequence_conflict`, and the credit that was pipelined behind it with number 2 was applied.

**Cause.** Each request is a stream of its own, and the sequencers chain only the entries of one stream.

**Fix.** An error status for a producer closes the connection, so nothing behind it is served. If the response had already started with status 200, a close would race
with a client that reuses the connection. The connection then remembers the failed number, and the producer's next request gets `sequence_gap` if it starts after it.
Asking for the producer's last number clears that. Comparing arrival times was rejected, since a pipelined request may still be in the network.

**Cost.** A new connection after each refusal. Requests on different connections are still ordered by their numbers alone.

**Tests.** `HttpProducerTest.appliesNoPipelinedRequestAfterARefusedOne` and `appliesNoPipelinedRequestAfterOneWhoseLaterLineIsRefused`.
