# H545: Without its primary, a standby gives no reply to a read of a pool's view

**Found by** an independent model-run test of standbys and archives.

**How it shows.** If the last timestamp was no step of the pool, a strict read had no reply within 90 s.

**Cause.** The read waited for the pool's next step, which only the primary can issue.

**Fix.** After 5 s without an import, the read uses the pools' last common timestamp, or gets the retryable `unavailable` if its session has seen a later one.

**Tests.** `StalledLogReadTest.endsStrictReadOfPoolInStandbyThatImportsNothing`.
