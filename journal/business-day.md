# A day of 1 billion transactions

**The question that one machine cannot answer.** Do latency, memory and recovery time stay flat through 1 billion transactions at the peak? The day needs about 250 GB of log disks,
and the recovery of separate machines is bound by their network.

**Result: the goal is missed,** also by [the second day](#the-second-day). The first was one run of build 2785a883 on the reference cluster with 15 log nodes: 3,360 s at 299,977 transactions/s. The checks of 7 views and 4,672 feeds held.
The visible p50 was 189 ms, the p99 4,227 ms, and the longest stall 4.8 s. Until minute 46, the p99 of each 30 s was mostly 250 to 700 ms and at most 2,562; then it was 878 to 12,403 ms. The cause is unknown.

| Minute; highest node | 10 | 20 | 30 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|
| Median compute time of a step, ms | 10 | 21 | 14 | 33 | 23 | 222 | 258 |
| Worker cores | 2.3 | 2.6 | 3.2 | 2.5 | 2.8 | 3.9 | 4.3 |
| Resident state, MB | 6,421 | 6,500 | 6,655 | 7,660 | 6,702 | 6,607 | 6,573 |
| Cache, MB | 2,092 | 3,312 | 4,624 | 6,006 | 6,577 | 6,848 | 7,270 |

Afterwards, `count(*)` and `sum(amount)` over all postings had not answered after 70 s.

**The second question.** Where does an aged worker spend its steps, and why was even the young cluster slower than that of [three zones](three-zones.md)? One machine cannot hold this age at scale 1.
The reference cluster is profiled young, and again after 48 minutes of generated history.

## What age does not explain

| Guess | Test | Result |
|---|---|---|
| The operators slow down with their rows, steps or checkpoints | One shard with a 21st of the load, in one process on busy cores: 58 minutes of logical time, 87,000 steps, 580 checkpoints | The median step stayed at 3 to 6 ms, and memory grew from 903 to 923 MB after minute 10. Lookups read 220 blocks a second at minute 10, and at most 383. |
| The same on the cluster | `--history 48m`, 890M transactions | The median compute time was as young. The p99 of each 30 s was 138 to 332 ms, against 163 to 349 when young. |
| A heap leak stalls ZGC, since the cores rose too | Histograms | The heap after a collection stayed near 2 GB of 8. |
| One slow machine holds back the rest | 40 busy loops on a writer for 90 s | The lag peaked at 370 ms. |
| The gateways' window takes a stall for overload | A model; the gauge | It does in the model, but the window was 2 to 24 MB in these runs, and did not bind. [Fixed anyway](fair-admission.md#short-stalls). |

One coincidence remains. Seven merges of 49 checkpoints each complete the third tier, so the whole join state of the postings is merged between minutes 41 and 52, and a lookup then reads up to 40 runs
instead of 10 to 25. The cache's slower growth from minute 45 shows that merge in the day's run. These machines evict idle pages although memory is free: a worker had 0.8 GB of page cache and 18 GB free.
So old runs are read from the disk, which the merge did in pieces of 5 KB, partly on the shards' threads. In 90 s an aged writer's shards waited for 587 reads of over 1 ms.

## Why the p99 was high at any age

In the samples of both runs, the slow half-minutes were those in which one replica, on a host that needed 1.7 times the CPU time, was behind.

| Aged run; means of 30 s | That replica keeps up | It is behind |
|---|---|---|
| Its input queue, ms | 1 to 4 | 290 to 930 |
| Steps a second | 40 to 49 | 26 to 41 |
| The others' compute and exchange, ms | 15 to 20 | 18 to 26 |

The interval followed the compute time alone, 7 ms, so it stayed at 20 ms although a step with its exchanges took 17. Steps ran almost back to back, and a slower replica had nothing to catch up with.
While it is behind, nothing masks its peer's pauses, and those came with every checkpoint.

| Cause | Size in the aged profile | Change |
|---|---|---|
| No idle time between steps | Busy for 78% of the time | The interval follows the step with its exchanges, which gives 30 ms here. |
| The writer checked each of 250 views for each chunk of the feed history | 70 ms on the event loop for each checkpoint | It stops once all sections are needed, and checks only views with a longer retention or a hold for older chunks. |
| Both replicas decoded the manifest and sorted its parts, at the same time | 45 to 60 ms on the event loop, linear in age; the writer's encoding added 27 | A thread of its own. The work is still linear: a shard's manifest grows from 58 to 119 KB over the day. |
| An upload sent three copies at 176 MB/s each | More than the links carry, for about 0.4 s | A quarter of the rate for the first 3 s |
| Merges read 5 KB at a time | 7,000 to 31,000 reads a minute on each shard | They read 128 KB, on other threads: 205 reads instead of 7,414 in minute 5, and 414 instead of 18,136 in minute 8. |

The sizes are from samples every 20 ms over 16 checkpoints. Only the last change was measured by itself.

## Disk bytes for each input byte

The goal of 8 is out of this design's reach. The input is 14 MB/s. From the one-shard run, checkpoints write about 30 MB/s: 11 for runs and their merges, 14 for keyed state and 5 for the postings themselves.
Three copies of the input and the checkpoints, and the two replicas' caches, already make 13.5, before the feed history. Two copies and one cache would make 9.4.

## The second day

Build ebe6eecc has the five changes above. It ran 3,340 s at 300,001 transactions/s, and the checks of 2 views, 5,000 feeds and 319,007 rows held. Before minute 44, four of 87 half-minutes had a p99 above 250 ms.
Then the slowdown returned at the same age as before, for 8 minutes, and ended by itself. The p99 of the whole run was 749 ms.

| Minute; highest node | 12 | 24 | 36 | 44 | 48 | 52 | 56 |
|---|---|---|---|---|---|---|---|
| Median compute time of a step, ms | 10 | 25 | 16 | 19 | 24 | 12 | 18 |
| Resident state, MB | 6,511 | 6,565 | 6,623 | 6,655 | 6,677 | 6,688 | 6,704 |

The expectation was that the merge of the third tier caused it, and that reading ahead would end it. The workers did stay fast this time, and the gateways published within 117 ms at p99,
but the producers kept changing gateways. One unproven guess is a pause of the load generator's collector. It does not explain the first day's compute times. Next, repeat the day with that collector's log.

The aged cluster then ran 12 more minutes of the peak, in which the worst p99 of 30 s was 1,351 ms and the longest stall 2.9 s.

- `CREATE INDEX ON postings (account_id)` was complete after 141 s, at 6.6 GB. 100 lookups/s of random accounts had a p50 of 1.1 s and a p99 of 1.7 s, against 28 ms on 21 million rows. This was not profiled.
- `ADD COLUMN` with a default on the 40 million accounts took 531 ms. The load generator's last check then failed, since it compares `SELECT *` with rows that lack the column; the row counts agreed, and the balances are unchecked.
- The sum of the 2,633,732,272 postings was zero, as it must be.

The fault figures of the manual are from build fd93a5f2, before the five changes.
