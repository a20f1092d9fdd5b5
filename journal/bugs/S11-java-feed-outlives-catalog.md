# S11: a Java feed continued on a gateway that was cut off from the sequencers

**Found by** an independent model-run test of client histories, as a lead from reading. The fix of [S3](S3-partitioned-gateway-ignores-revocation.md) was incomplete.

**How it showed.** The feed stayed open on a gateway that had not confirmed its catalog for a minute, so a revoked user could go on reading its backlog or snapshot.
Later changes were never exposed: `Publisher` holds a timestamp until it has that timestamp's catalog.

**Cause.** The gateway only reported the outage in heartbeats, and left it to the client to disconnect.

**Fix.** Once the catalog is over 5 s old, the gateway ends the feed's connection with the retryable `unavailable`. The client resumes when a gateway can check its grants.

**Cost.** An outage of the sequencers of over 5 s reconnects every Java feed, and restarts snapshots in progress.

**Test.** `OutdatedGrantsTest`.
