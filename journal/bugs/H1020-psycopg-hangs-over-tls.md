# H1020: over TLS, a psycopg query hung for some result sizes

**Found by** an independent model-run test of the clients.

**How it showed.** With rows of 1 kB, about one result size in 20 never returned, although the gateway had sent everything.

**Cause.** The gateway sent TLS records of up to 16 KiB, and PostgreSQL sends at most 8 KiB. libpq guarantees room for only that much, so the rest of the last record stayed in OpenSSL while its asynchronous API waited on the socket.

**Fix.** The SQL port's records hold at most 8 KiB.

**Cost.** Twice as many records for a large result.

**Test.** `AccessTest.serverWithCertificateRequiresTls`.
