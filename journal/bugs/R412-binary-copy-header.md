# R412: psycopg could not read the rows of a binary `COPY TO`

**Found by** an independent model-run test with outside clients.

**How it showed.** `Copy.rows()` failed on the first message.

**Cause.** The header was a message of its own. The protocol allows that, but psycopg expects it before the first row in one message, as PostgreSQL sends it.

**Fix.** The header is the prefix of the next `CopyData` message, also in a subscription.

**Cost.** None.

**Test.** `CopyOutputTest.sendsTheBinaryHeaderWithTheFirstRowOrTheTrailer`.
