# R419: valid cursors of feeds with pools expired

**Found by** independent model-run tests of pools and of recorded histories.

| Trigger | Cause | Fix |
|---|---|---|
| An error that outlasts the view's retention, in a feed over two pools | The history was held from the last good timestamp of the view's own pool, but the feed needs it from an earlier, common one | The hold starts at the last timestamp that all pools have computed |
| A restarted gateway, and a cursor of a pool that is older than the default pool's history | The cursor was also looked up in the default pool | That pool checks only the lineage, unless the feed has one of its views |
| Overlapping filters evict a feed that began during an error | It was reopened from its cursor, which is not resumable | Its successor reads the withheld snapshots again at that cursor. Exempting such feeds from eviction would have let them take the shared thread. |

**Tests.** `EvictedFeedTest`, and `PoolFeedTest.keepsWithheldChangesOfAllPoolsBeyondTheRetention` and `resumesCursorOfPoolThatIsOlderThanTheDefaultPoolsHistory`. Three shorter forms of the last
passed without the fix: the default pool keeps its history for at least 10 minutes, and for as long as any view of any pool asks.
