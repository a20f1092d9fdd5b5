# S7: one user's idle upload or unread replies fail other users' requests

**Found by** independent model-run tests of the clients and under stress.

**How it showed.** A user without grants sent 25 MB of blanks and waited; other users' transactions then got 503 after 10 s. 250 unread replies of 9 MB filled a
gateway's heap, and another user's query got 54000.

**Cause.** Under memory pressure one upload at a time may grow, and it kept that permit while it waited for its client. Ingest memory had no share for each user.
The buffer of a query's reply was in no account.

**Fix.** Each user has its own growth permit, and its parsers may hold three quarters of the ingest memory. An upload gives the permit up when its client is silent for
250 ms. Releasing it before every read was rejected: all uploads would grow together again, and fail halfway (see [producer-streams.md](../producer-streams.md)). An upload
that is idle between lines for 500 ms releases its buffers, of which about 22 had kept a gateway under pressure for good. A reply is reserved in its user's share
of the query memory until the client has read it.

**Cost.** One user's uploads have a quarter less memory, so a change of 30 MiB over HTTP needs a heap of 1 GB.

**Tests.** `IngestMemoryTest`, and `HttpReplyMemoryTest`.
