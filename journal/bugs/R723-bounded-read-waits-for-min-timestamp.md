# R723: a bounded read waits for a near `min_timestamp` (open)

**Found by** an independent model-run review of the promises.

**Cause.** A commit is acknowledged before it is published, and the Java client presents its timestamp by itself. A read with a freshness bound therefore waits for up to 100 ms.

**An attempt that failed.** Without the wait, 303 of 500 such reads were refused on a healthy cluster. [R16](R16-public-health-and-waiting-bounded-reads.md) has the cases that no longer wait.

**Test.** `ReadAvailabilityTest.refusesAnUnpublishedMinTimestampWithoutWaiting`, an expected failure.
