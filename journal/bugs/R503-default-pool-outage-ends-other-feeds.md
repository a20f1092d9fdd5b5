# R503: an outage of the default pool closed and expired the feeds of other pools

**Found by** an independent model-run test of pools.

**Cause.** A feed's admission waited for a timestamp of the default pool, whatever its views. The gateway also took the default pool's stall for its own outage, and closed every feed after 30 s.
The healthy pool's history aged meanwhile.

**Fix, in part.** A feed waits only for the pools of its views, and the default pool's stall counts for it only while one of those has stalled too. The sequencers issue no idle timestamp in such an outage,
so a pool that had skipped the last write never got it; they now issue one more for it.

**A wrong guess.** The test still failed after the first two changes, and a skipped timestamp was blamed. That defect is real, but the test's pool had computed the write. A resumed feed catches up only when the next live timestamp arrives.

**Still open.**

- Without writes there is no timestamp, so a resumed feed waits for the next write. Idle timestamps were considered and dropped: each takes one of the 16,384 entries of the outage buffer, so an idle hour would refuse the first write.
- Queries wait for the default pool, since a later statement of the transaction may read a table.
- A feed over both pools expires once the outage outlasts the other pool's retention. Holding that history would let one dead pool fill the log disks.

**Tests.** In `PoolFeedTest`: `servesFeedsOfHealthyPoolWhileTheDefaultPoolIsDown` and `deliversTheLastWriteThatAPoolSkippedWhileTheDefaultPoolIsDown`. `resumesFeedOfHealthyPoolWhileTheDefaultPoolIsDown` is the expected failure.
