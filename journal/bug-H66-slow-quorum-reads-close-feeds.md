# H66: feeds stop while quorum reads are slow

**Found by** an independent model-run test of a recorded history, in its check of [H62](bug-H62-slow-quorum-reads-hang-queries.md).

**How it showed.** While each fsync of the sequencers took 1.3 s, writes and reads completed slowly, but HTTP feeds were closed, and a Java subscription got no event for 59 to 75 s of 75.
It continued once the disks were fast again.

**Cause**, from reading. `Gateway.getOutageMillis` includes the catalog's age, which counts from the start of the last quorum read and so reaches twice its duration. Above 5 s, `SubscribeEndpoint` and
`BinaryConnection` close their feeds, and a reconnection needs several more quorum reads.

**Not fixed.** No fix was attempted. Holding each event until a confirmation, as SQL feeds do, would keep the bound on revocations without closing the feed.

**Test.** `GatewayPartitionTest.reportsNoOutageWhileSlowQuorumReadsSucceed` is the expected failure. It checks the reported outage, and opens no feed.
