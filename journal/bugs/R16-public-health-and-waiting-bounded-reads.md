# R16: `/health` named the connectors to anyone, and bounded reads waited

**Found by** an independent model-run review of the promises.

## `/health`

**Cause.** The body for monitors was served on the path that is open for load balancers.

**Fix.** The list needs credentials of scope `read`. Wrong ones get the anonymous body with status 200, so that a changed password takes no gateway out of a load balancer.

**Test.** `PublicHealthTest`.

## Bounded reads

**Cause.** A read with a freshness bound waited up to 1 s for a backfill, and up to 100 ms for any unpublished `min_timestamp`. It is promised to be served or refused at once.

**Fix, in part.** The wait for a backfill is gone. The other wait is skipped while output has stalled for 1 s, and for a `min_timestamp` that is more than 1 s ahead.

**An attempt that failed.** Without any wait, 303 of 500 bounded reads that followed their client's own HTTP commit were refused, on a healthy local cluster. A commit is acknowledged
before it is published, and the Java client presents its timestamp by itself, so programs that work today would fail. That wait stays as a known issue.

**Tests.** `BoundedReadDuringBackfillTest`; `ReadAvailabilityTest.refusesADistantMinTimestampWithoutWaiting` and `refusesAnUnpublishedMinTimestampWithoutWaitingWhileOutputStalls`.
`refusesAnUnpublishedMinTimestampWithoutWaiting` is the expected failure.
