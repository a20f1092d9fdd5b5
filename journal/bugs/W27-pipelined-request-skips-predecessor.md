# W27: a producer's second pipelined request applies without its refused first

**Fixed by [producer epochs](../producer-epochs.md):** a line applies only after its own epoch has applied or matched its predecessors. The rest of this note describes the partial fix before them, and why that could not suffice.

**Found by** an independent model-run test of the documented limits.

**How it showed.** A competitor had used number 1. A debit with number 1 got `sequence_conflict`, and the credit that was pipelined behind it with number 2 was applied.

**Cause.** Each request is a stream of its own, and the sequencers chain only the entries of one stream.

**Fix.** A producer's error closes the connection, so nothing behind it is served. If the response had already started, its header has promised to keep the connection, and
a close would break the next request of a client that reuses it. Such a connection is closed only if another request has already arrived.

A connection that stays open remembers the failed number. If the producer's next request on it starts after that number, it gets `outcome_unknown`, or `sequence_gap` as before. On the wire a late pipelined
request equals that of a client that has read the error and continues. But replies are ordered, so a client that repeats the request has read the error, and is served.

**An attempt that failed.** A first version refused such a request for good. `VerifyIT` failed: a client with a pool corrects the line on another connection, and returns to the
first with a later number.

**What remains.** Two requests in flight on two connections, while another instance has used the first one's numbers. The second equals the other instance's own next request, which
must be served: nothing in a request names its instance. The network may also deliver the second request first, so it is applied and answered before any sign of the conflict exists.

| Option | Verdict |
|---|---|
| Log the conflict, and fence the requests that were sent before it | Does nothing if the second request arrives first, and fails the requests that the other instance has in flight. |
| Serve a number only on the connection, or from the address, that used its predecessor | A producer is promised to continue through any gateway and after a restart, and instances behind one proxy share an address. |
| `outcome_unknown` once on each connection that did not apply the predecessor | A client that opens a connection for each request, as `curl` does, would never be served. |
| Hold each request for a while, in case its predecessor conflicts | No delay bounds the network's. |

**Cost.** A new connection after each refusal, and one retry for a client that skips a failed line on the same connection.

**Tests.** `HttpProducerTest.appliesNoPipelinedRequestAfterARefusedOne`, `appliesNoPipelinedRequestAfterOneWhoseLaterLineIsRefused` and
`appliesNoPipelinedRequestThatArrivesAfterTheErrorLine`. `keepsAConnectionUsableAfterAnErrorLine` used to send the very request of the last test and expect its success; it now
continues at the failed number. `appliesNoRequestWhosePredecessorIsRefusedOnAnotherConnection` shows what remains.
