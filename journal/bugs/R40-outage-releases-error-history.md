# R40: an outage released the history that was held for a view's error

**Found by** an independent model-run test of the fix of R4.

**How it showed.** After an outage of 2 hours, a cursor from the end of a view's error got `cursor_expired`, 14 s into a retention of 60 s.

**Cause.** The gateways' hold counted 1 s for each timestamp of the catch-up, which takes 20 ms. The workers' history also limits its count by the monotonic clock.

**Fix.** Both use `ServiceTime`.

**Test.** `LongFeedTest.doesNotCountAnOutageAgainstTheRetentionOfWithheldChanges`.
