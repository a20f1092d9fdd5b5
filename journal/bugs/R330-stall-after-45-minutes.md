# R330: The peak stalls for 8 minutes after 45

**Found by** both runs of [a business day](../business-day.md). **Not fixed,** and its cause is not proven.

**Attempt.** One node of each role ran the treasury at scale 0.01 and 6,000 transactions/s for 22 minutes, with a checkpoint every second, which passes the count of checkpoints at which the day's third tier is merged. The machine was busy.
The p99 of each 30 s was at most 1,024 ms and had no slow period. No limit or counter in the log nodes, the merge policy or the traffic generator was found that lies near that time or volume.

| Heap after a collection, MB | Minute 10 | Minute 20 |
|---|---|---|
| Gateway; log node | 131; 58 | 132; 58 |
| Sequencer; worker | 62; 165 | 68; 175 |
| Load generator | 211 | 382 |

**A second attempt** watched the log's disk. One node of each role loaded 10 minutes of history at scale 0.02, and ran 15,000 transactions/s for 9 minutes with a checkpoint every second. The p99 of each 30 s was 33 to 132 ms, and the longest stall 184 ms.
The log node's files grew evenly from 0.7 to 2.7 GB, with no peak at a merge, so nothing at this scale supports the first explanation below. These were ruled out by reading:

| Candidate | Why not |
|---|---|
| 2^31 postings, or 2^30 transactions | They are reached at about minutes 56 and 60. |
| The 131,072 timestamps that a gateway keeps for cursors | It then drops half of one array, once. |
| The watchlist passes the 65,536 rows up to which a join groups its changes | It does so at about minute 28 in all, and later or never on one shard. |
| A timer | A search found none with a period near 45 minutes. |

**A third attempt** looked for a limit on the count of timestamps. A simulated cluster with a join and a feed committed 204,000 writes, one for each timestamp, which exceeds the day's count at minute 45.
The slowest write and strict read of each minute took 13 or 14 ms. It ended after 34 simulated minutes, and a simulation shows no CPU time.
By reading, a log node refuses input once its free space is below a quarter of what it stores, so the day's disks held at most 384 GB, with the garbage of files that are over half live. That supports the first explanation, but proves nothing.

Two explanations remain, which only a run at full scale can separate.

| Explanation | For | Against | Record next time |
|---|---|---|---|
| The log nodes run short of space or I/O during that merge, which holds the join state twice. A node near its reserve refuses input and compacts. | The same age on both days, and the end with the merge. On the second day, publication was fast while producers changed gateways, and input is written before publication begins. The day needs about 250 GB of 15 disks of 32 GB. | No free space was recorded. | Each log node's `free_bytes` and `lockstep_log_sync` |
| The load generator's collector | It keeps 72 bytes for each submission, 3,000 a second, and 16 for each event of 450 alerting services: about 1.3 GB by then. The second day ended with one stall of 14 s. | Its heap was probably 8 GB, and it does not explain the first day's compute times. | Its collector's log |

**Check.** `benchmarks/known-slow.sh` expects the hour to miss the limit only after minute 40. That check has not been run.
