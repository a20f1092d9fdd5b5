# R1: a refused request gets a connection reset instead of its response

**Found by** CI, where `MalformedInputTest` failed intermittently, and then by independent model-run tests of the clients and of the documented limits.

**How it showed.** A request with 64 KiB of headers, sent in small writes, got a reset or a broken pipe instead of 413. A connection with 129 pipelined
requests was closed without any response.

**Cause.** `HttpService` closed the socket as soon as the response was written. The kernel answers unread or later input with a reset, which fails the
client's write and can discard the response. The refusal at the Java client port's connection limit and the end of a feed on both ports closed in the
same way. Netty's `HttpServerCodec` throws above a pipeline depth of 128, before the inbox's back-pressure starts.

**Fix.** `LingeringClose` ends the output, with `close_notify` under TLS, and discards input until the client closes, is silent for 2 s, or 30 s have
passed. Every close after a last message uses it. The codec's depth limit is off, since the inbox bounds what is queued.

The SQL port reset a client that was still sending in the same way. It also ends the session at once, so that no queued message commits after the error.

A sibling was documented as a limit: when the input of all connections exceeded its share of the heap, `HttpInbox` closed connections, so their
outcome was unknown. It now drops the queued input, and the request fails with `overloaded` at the first line that it lacks.

**Cost.** A refused connection counts against the port's limit for up to 4 s longer if its client neither sends nor closes, and for 30 s if it sends.

**Tests.** `ConnectionCloseTest` writes 32 MiB behind each refused request before it reads, and pipelines 500 requests.
`MessageOrderTest.reportsAFatalErrorToAClientThatIsStillSending` covers the SQL port.
