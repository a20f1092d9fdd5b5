# R804: a `CREATE TABLE AS` beyond the query heap got a retryable error at every attempt

**Found by** an independent model-run test of pools and storage.

**How it showed.** The lone statement got `53000`, which reported its own rows as held by other requests.

**Cause.** A refusal is final if the reservation needs over half of the user's limit, but the refused one was that of the scan, and the transaction held the copied rows in two others.

**Fix.** A session's refusal counts its transaction's writes as a part of the request. Its open cursors do not count, since closing them helps. A first attempt added up only the two reservations of the writes, and the script still failed.

**Test.** `SessionResourcesTest.invitesNoRetryOfAStatementWhoseOwnTransactionHoldsTheMemory`.
