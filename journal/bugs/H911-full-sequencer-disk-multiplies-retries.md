# H911: A sequencer with a full disk multiplies its retries and keeps all entries

**Found by** an independent model-run test of durability, as a lead.

**How it shows.** A leader with a full disk reached 20 warnings a second, and lost its leadership after 4 minutes.

**Cause.** Each snapshot began a retry loop of its own. The entries that the snapshots covered stayed in the heap, and were encoded again every second.

**Fix.** One loop writes the newest snapshot. While the log cannot be written, a snapshot discards the entries that it covers, and the log then waits for that snapshot, as it does for one from the leader.

**Cost:** such a member needs room for a snapshot before it counts again.

**Tests.** `RaftStorageTest`. Before the fix it counted 209 writes in 10 s, instead of 20.
