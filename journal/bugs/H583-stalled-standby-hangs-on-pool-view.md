# H583: A stalled standby still gives no reply to a block or feed with a pool's view

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** A read-only block that read a table and then the view, and a new `SUBSCRIBE`, had no reply within 40 s.

**Cause.** The fix of H545 bounded only the choice of a strict timestamp. Every other wait for a pool's step is extended while that pool is healthy.

**Fix.** A standby that has imported nothing for 5 s extends no such wait, so it ends with the retryable `unavailable` after 10 s.

**Tests.** `SuccessorLimitsTest.endsWaitForStepOfPoolOnceNothingIsImported`.
