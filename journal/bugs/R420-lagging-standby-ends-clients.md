# R420: a lagging standby ended a Java client, and reported a new view as dropped

**Found by** an independent model-run test of standbys.

**Cause.** A client's position, and the names of a request, were compared with the standby's state before asking whether it had imported the client's timestamp.

**Fix.** That is checked first, and gives the retryable `unavailable`.

**Tests.** `LaggingStandbyIT`, and `ClientPositionsTest.asksAClientToRetryOnAStandbyThatHasNotImportedItsPosition`.
