# R41: two gateways took each connector from each other while timestamps caught up

**Found by** an independent model-run test of the operator's tools. It started a cluster with a source, a sink and two gateways 3 days after its
last timestamp. The leases alternated, and the sink showed 10 of 47 updates.

**Cause.** A lease expired after 4,000 ms of timestamps, and each catch-up step of 20 ms skips 40,000.

**Fix.** A gateway claims a lease only if it has also read the same heartbeat for 4 s of its monotonic clock. The condition on timestamps stays,
so a stalled cluster expires no lease.

**Cost.** A failover takes up to 0.5 s longer. A gateway that has just started waits 4 s before it takes over from another, also after an outage.

**Test.** `LeaseExpiryTest`.
