# R24: a subscriber that paused in its snapshot was ended

**Found by** an independent model-run test of the clients: `FETCH 10` from a `SUBSCRIBE` of a million rows, and the next fetch 80 s later, gave `57P03`.

**Cause.** Only a page renewed the workers' lease on the snapshot's timestamp. The later views of a slow snapshot had no lease at all on the shards that had finished the first.

**Fix.** The gateway renews the lease on every replica of every shard each 10 s, for the snapshots that are older than that. A lease still ends 10 minutes after its timestamp, the default retention of a cursor.

**Cost.** A paused snapshot keeps the workers' undo logs for up to 10 minutes, as a slow scan does.

**Test.** `LongFeedTest.keepsTheSnapshotOfAPausedSubscriberReadable`.
