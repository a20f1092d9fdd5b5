# Where the time goes

The treasury workload at full size: 40M accounts, 300,000 transactions/s, 250 views and 5,000 subscribers. One run of `bin/lockstep bench --scale 1 --duration 150s` on ada8cc5f; all its checks held.
The "machines" are ten processes on one 32-core Xeon virtual machine with one disk: 2 gateways, 3 log nodes, 3 sequencers, and 2 replicas of 6 shards each. No cluster was used, so there is no real network, and nothing
here shows the tail of many machines.

**A transaction is visible after 50 ms (median) and 143 ms (p99). The limit is about 3.4 ms, so the median is 15 times the limit.** A timestamp has about 8,900 transactions, and there are 33.7 a second.

| Phase | Limit | Mean | p99 | Mean of each node, from first to last | Where those nodes' time goes | Why the last is last |
|---|---|---|---|---|---|---|
| Wait for a blob, and for a timestamp | 0.95 ms | 13.2 + 5.6 ms | 29, 30 ms | 13.3, 13.3 ms; the leader | Waiting for the next timestamp, which [pacing](../docs/pacing.md) delays to 30 ms | |
| Write to the log | 0.37 ms | 5.7 ms | 15 ms | Sync: 2.32, 2.33, 2.35 ms | 0.19 cores each. A sync of input is pending 19% of the time, of checkpoints 19%, and of history 15%. | All share one disk, which takes 300 MB/s |
| Commit | 0.08 ms | 3.1 ms | 10 ms | The leader | 0.12 to 0.21 cores each. A commit is pending 10% of the time. | The same disk |
| Read and queue the input | 0 | 0.1 + 1.1 ms | 2, 21 ms | 1.0, 1.4 ms | Waiting for the previous step | Its steps are longer |
| Compute | 1.9 ms | 16.8 ms | 41 ms | 16.2, 17.4 ms | The shard threads run 46% and 57% of the time, wait for a core 0.2%, and for exchanges 0.2%. Otherwise they wait for a timestamp. | More work: it also writes the checkpoints and the history, and sends 200 MB/s against 19 |
| Encode the output | Not counted | 2.4 ms | 4 ms | 2.3, 2.5 ms | Computing | The same |
| Seal | 0.08 ms | 2.5 ms | 10 ms | 2.4, 2.6 ms | Waiting for a commit | |
| Send to the feeds | Not counted | 6.0 ms | 21 ms | 5.1, 7.0 ms | 0.9 cores each, of which 0.5 are on the sockets' threads, half of that in the kernel | More work: its feed thread takes 0.23 cores against 0.17 |

With two or three nodes in a phase, the first or second is the 50% mark, and the last is both the 90% mark and the end. So the tail across nodes is at most 2 ms on average.

**How it was counted.** The phases are the nodes' [stage timers](../docs/operations.md#slow-acknowledgments); the means add up to 56 ms. The nodes' columns are differences of those timers, of each thread's `/proc/PID/task/*/schedstat`,
and of `/proc/PID/io`, over 141 s. A shard that spins at a barrier counts as running. The limit of compute is the [hand-specialized program](compute-benchmark.md)'s 1,284 ns for each transaction, measured on another machine, divided among 6 shards.
The limit of the wait is half such a step. The limits of the writes are the median `fdatasync` after a direct write on the idle disk: 256 KB for a blob, 4 KB for a commit.

**The slowest 1%.** The p99 of the five intervals of 30 s was 86, 85, 98, 179 and 98 ms. In the fourth, other programs deleted about 13 GB and cloned ten repositories on the same disk, and the p99 of an input sync rose from 6 to 29 ms.
In the other intervals the slowest phase is compute, at 35 to 48 ms. That matches the settlement of 200,000 rows, whose step takes 32 to 39 ms by itself.

**Within a step,** `bench --compute-only --scale 1 --threads 6` reaches 625,704 transactions/s. That is 9.6 µs of a thread for each, or 7.5 times the limit. The mean shard works 18.5 ms of a step, and the slowest shards of its stages together 21.8 ms.

**What stands in the way.** Compute, directly and through pacing: a timestamp lasts up to twice a step, so the two waits and the step are 36 of the 56 ms. [compute-benchmark.md](compute-benchmark.md) lists what is left to try there.
The three durable writes are another 11 ms against 0.5, probably because they queue behind checkpoints and history on the one disk; separate disks were not tried.
