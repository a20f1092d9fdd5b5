# R22: an open HTTP upload keeps its first catalog

**Found by** a model-run reading of an unmerged change, which had corrected it in passing.

**How it showed.** A request that stayed open got `undefined_table` for a line that was sent after its table was dropped and created again.

**Cause.** `TransactionUpload` and its parser resolved names under the catalog of the request's start, and fetched another only for an unknown name. Grants made since were
missed in the same way.

**Fix.** A line starts with a new parser whenever the gateway has a newer catalog.

The same change had a smaller correction, which is kept. `POST /v1/tokens/revoke` repeated a conflicting catalog change without bound, and now reports the retryable
conflict after 100 attempts (`RevocationEndpointTest`).

**Test.** `HttpProducerTest.writesARecreatedTableInAnOpenUpload`.
