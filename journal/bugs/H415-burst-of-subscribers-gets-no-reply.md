# H415: subscribers that arrived together got no reply while their pool was down

**Found by** an independent model-run test of pools.

**Cause.** `AdmissionQueue` gathers a burst, and only another subscriber or a published timestamp ended the gathering.

**Fix.** It sets a timer whenever subscribers keep waiting.

**Test.** `PoolFeedTest.refusesEverySubscriberOfBurstWhileItsPoolIsDown`.
