# R963: a failover or a gateway's pause ended the block for which a growth waited

**Found by** an independent model-run test of the fix of [R421](R421-read-only-block-loses-timestamp.md), before any release.

**Cause.** A new leader knew of no holds until each gateway had polled it, and a gateway's report expired after 5 s.

**Fix.** A report lasts 30 s, like a shard's lease. A leader that inherits a pending layout does not switch before its failure timeout has passed.
The serving replicas' leases were not used instead, because a young block has none and every scan has one.

**Cost.** A failover delays a switch by up to 10 s, and a gateway that dies with an open block by 30 s. A gateway that is silent for 10 s after a failover still loses its blocks.

**Test.** `HeldTimestampTest.holdsTimestampWhileAGrowthWaitsThroughAFault`.
