# R31: an open upload missed an acknowledged GRANT

**Found by** an independent model-run test of the fixes in SQL sessions.

**Symptom.** A line that was sent directly after another gateway's `GRANT WRITE` had returned got `permission_denied` in 14 of 20 attempts.

**Cause.** An upload fetched the catalog only for an unknown name, and a `GRANT` does not wait for the cached catalogs.

**Fix.** It also fetches the catalog before it refuses a line for a missing grant.

**Test.** `HttpProducerTest.honorsAnAcknowledgedGrantInAnOpenUpload`. Without the fix it fails only if the line wins the race with the catalog.
