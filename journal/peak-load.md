# The main job at the peak load

## Problem

At scale 1, with 300,000 transactions/s and 5,000 subscribers on one 32-core machine, the visible p99 was 665 to 2,548 ms on
the disk and 120 ms in `/dev/shm`, on 12 to 15 cores. The goal is 100 ms on 12 cores.

## Steps

Each row is `bin/lockstep bench --scale 1` or `benchmarks/cluster.sh` on an otherwise idle 32-core virtual machine. Only the first
two rows alternated, so only their difference is one change's own gain. The other changes were measured by themselves at a smaller
size, in the linked entries.

| Commit | What it adds | Length | Visible p99, ms | Cores: workers, gateways, log, sequencers |
|---|---|---|---|---|
| 59d31a7 | | 40 s | 752, 583, 965 | 13.4, 12.0, 11.9; in the median run 6.6, 3.0, 1.5, 0.9 |
| fec03cc | [Direct I/O, lanes and paced deletion](disk-access.md) | 40 s | 85, 85, 93 | 12.4, 12.3, 12.1; in the median run 6.9, 3.1, 1.3, 0.9 |
| e6c5e98 | [Batched input](ingest-cost.md), [selection on the workers](feed-selection.md), [operators by column](compute-benchmark.md) | 25 s | 90 | 10.8: 6.4, 3.2, 0.7, 0.5 |
| 1a5efaf | Cheaper feed writes and [smaller checkpoints](checkpoints.md), every 10 s | 120 s | 105 | 10.7: 7.0, 2.4, 0.9, 0.5 |
| c394c1f | Bug fixes, and prefetching by loads alone | 120 s | 78 | 10.1: 6.7, 2.2, 0.8, 0.5 |

[performance.md](../docs/performance.md) has the current figures.

## What misled, and what remains

- **The host matters more than most changes.** One run of ce40a22 had a p50 of 247 ms and a p99 of 598 ms. Its virtual CPUs had waited
  1,279 s for the host, against 3,611 s of work; in the good runs they wait 1 to 50 s. A step has six barriers across six threads, so one
  descheduled thread delays it all. Without that counter, the run would have been blamed on the new pacing.
- **Selecting rows on the workers did not lower the gateways' CPU on one machine**, which stayed above 3 cores at e6c5e98. A profile
  showed decoding at 0.14 cores of a gateway's 1.8, behind strict lookups, socket writes and ingest. It is what lets one-core gateways work.
- **The slowest seconds follow the load.** In the run of 1a5efaf the highest latency of each second was 88 to 207 ms for the first 16 s,
  and 70 to 141 ms afterwards. The checkpoint of the loaded 15 GB is the suspected cause.
- **A load sweep found a wrong answer** that no test had: at 750,000 transactions/s, one query of the Java client returned no rows.
  [feed-selection.md](feed-selection.md) has the cause.

## A failed series

The baseline and cbc6faf were to alternate three times on one machine, the latter with all six scenarios of `cluster.sh` on one cluster.
It gave no usable comparison, because the script printed its figures only at the end.

- The baseline had not finished its warm-up at scale 1 after 150 s, twice, and was killed, which left its data on the disk.
- The first run of cbc6faf completed `peak`, in which no transaction took over 131 ms, and the next three scenarios. In `faults`, latency
  reached 3.1 s two seconds after the paused worker resumed. From 39 s on, about seven minutes into the cluster's life, transactions
  waited for minutes, and the run was killed at its time limit.
- Every later run on that machine failed from its start, the baseline's too.

A full disk would explain the last two. Such a machine has 80 GB free, and later runs filled 250 MB/s, which exhausts that in under
six minutes; `faults` passed on a new cluster. The failed run's free space was not recorded and its logs are lost, so the cause is inferred.
Give each scenario its own cluster unless the disk is that large, and print each result as it arrives.

## Proving that the load was stored

A file workload sent empty transactions after the warm-up's pause, and the run passed, because nothing compared the tables with
the input. Counting rows and summing columns cannot follow upserts, and a full copy of 40 million accounts would cost as much as a
worker. The load generator therefore keeps the rows of a sample of keys, halves the sample whenever it exceeds 100,000 rows, and
applies its own segments in commit order. Small runs are checked in full. At scale 1 with 15 minutes of history, on the
reference cluster, it compared 275,667 rows and all 5,000 subscribers; all checks together took 80 s.

## Release 0.1.0 and after

Each column is a single run of 120 s whose answers were checked.

| | Goal | c394c1f | 1a5efaf |
|---|---|---|---|
| Transactions/s | 300,000 | 299,924 | 299,891 |
| Server cores | 12 | 10.1 | 10.7 |
| of which workers, gateways, log, sequencers | | 6.7, 2.2, 0.8, 0.5 | 7.0, 2.4, 0.9, 0.5 |
| Visible p50 | | 45 ms | 48 ms |
| Visible p99 | 100 ms | 78 ms | 105 ms |
| Slowest transfer | 250 ms | 173 ms | 207 ms |
| Slowest settlement | 500 ms | 170 ms | 161 ms |
| Longest stall | | 97 ms | 90 ms |

Latency depends on having the cores: on a host that withheld a quarter of the CPU time, an earlier commit had a p99 of 598 ms.

In three alternating pairs, 808f9fc used a median of 10.37 cores against 9.07 for 0.1.0, and the ranges do not overlap. The workers
account for 0.87 of the difference and the gateways for 0.41. It has not been profiled. The load generators differ too: the later
one checks 5,000 feeds, and the earlier one 50.

Each cell lists the three runs of `bin/lockstep bench --scale 1 --duration 60s` in order. All sustained at least 299,600 transactions/s, and their
answers were checked. Latency follows the CPU time that the host withholds, so these runs do not show which is faster.

| | Goal | 808f9fc | 0.1.0 |
|---|---|---|---|
| Server cores | 12 | 10.3, 11.2, 10.4 | 9.0, 9.1, 9.3 |
| of which workers | | 6.6, 7.3, 6.9 | 5.6, 6.0, 6.1 |
| Visible p50, ms | | 96, 89, 53 | 248, 41, 44 |
| Visible p99, ms | 100 | 260, 212, 108: **missed** | 645, 69, 135 |
| The same, with the transactions that wait for a settlement | | 259, 214, 120 | 650, 73, 136 |
| Maximum, ms | 250 | 372, 336, 250 | 952, 129, 210 |
| CPU time that the host withheld, s | | 742, 469, 31 | 1,787, 109, 1 |

[cost-of-bug-fixes.md](cost-of-bug-fixes.md) has the later runs.

## With runs, leases and retained exchange messages

`bin/lockstep bench --scale 1 --duration 60s` on a 32-core AMD EPYC virtual machine on a shared host, in the order of the runs. Every check held.

| | 2bbc5462 | 7bef34a4 | 2bbc5462 | 7bef34a4 | 2bbc5462 | 7bef34a4 |
|---|---|---|---|---|---|---|
| Server cores | 11.9 | 10.5 | 10.3 | 10.2 | 10.4 | 11.0 |
| Visible p50, ms | 59 | 51 | 51 | 56 | 50 | 61 |
| Visible p99 with settlements, ms | 134 | 114 | 116 | 143 | 117 | 165 |
| Visible p99 after the acknowledgment, ms | 78 | 72 | 60 | 80 | 59 | 93 |
| Longest stall, ms | 104 | 89 | 80 | 99 | 90 | 105 |
| CPU time that the host withheld, s | 41 | 3 | 1 | 2 | 2 | 9 |

The cores are unchanged, but the median p99 is 22% higher, and above the earlier build's range. The cause is not isolated. The candidates are the encoding and
merging of runs, and the cache's writes to the disk that the log nodes share.
