# The time of a restart

## Problem

On separate machines a killed worker served after 25 s, and results were fresh 38 s after all nodes were killed ([three-zones.md](three-zones.md)). The goals are 10 and 15 s.

Except where noted, the figures below are from 8 cores that other jobs shared, with all nodes on them. None of the changes has been measured at the peak load.

## The age of the restored state

The checkpoint that a restore waits for ran at a quarter of the rate, and could rewrite the chains that the replica had just loaded. In one trace it took 3.5 s and missed the preload, so the replica began 14.5 s behind.

| Change | Reason | Cost |
|---|---|---|
| During a restore, checkpoints follow each second, unthrottled and without the groups' offsets | The restore ends with the last one | The only serving replica writes at the full rate |
| No chain is rewritten for up to 60 s while a replica is away | Its cache and its preloaded tables stay usable | Longer chains |
| While it catches up, timestamps are up to twice as far apart | A cold step's cost is mostly fixed | Up to one more interval of latency |
| Heavy input halves the checkpoint interval | The only one that helps a lost group: 2.5 s less log on average | An estimated fifth more checkpoint bytes. An increment of 2.5 s had 14.7 MB, and one of 10 s 38.9 MB. |

The changes were measured only together, and the loads differ, so only the age compares well.

| Build | Scale, transactions/s | Age at the restore's end | Serves after |
|---|---|---|---|
| Before | 0.15, 40,000 | 13.6 s | 24.0 s |
| Before | 0.15, 60,000 | 4.1 s | Not recorded |
| After | 0.1, 30,000 | 1.1 s | 9.6 s |

A restart of everything still took 26.7 s at scale 0.06 and 25,000 transactions/s, with two groups, beside a test suite, and without a class archive or the halved interval.
The leader needed 2.4 s after the last sequencer had started, of which 1.8 s preceded the start of Raft. The restore took 5.3 s, the first step 1.4 s, and the catch-up 12 s, with a third of it in exchanges.

## The process start

| A worker with TLS, until it listens | Seconds | The earlier build, just before |
|---|---|---|
| The JDK parses the key; Netty had loaded 777 classes from Bouncy Castle's signed jars | 1.41 to 1.52 | 1.50 to 1.65 |
| Also a class archive | 1.25 to 1.51 | 1.96 to 2.29 |

`-XX:+AutoCreateSharedArchive` writes at an orderly exit, which a node does not have, and an archive from the build is invalid once a copy changes the jars' times. So a node lists its classes and later runs the dump
as a child process. A corrupt and a truncated archive each gave a message and an ordinary start.

## The cold JIT

The compiler threads of a restarted worker were busy for over 20 s. The test was `bench --compute-only --threads 7 --scale 0.02 --transactions-per-timestamp 2000 --transaction-count 500000`, with ZGC.

| Options | Thousand transactions/s |
|---|---|
| Default | 224, 216 |
| The inlining limits of `one-core.options` | 285, 271 |
| `CICompilerCount=8` | 275, 278 |
| `Tier4LoadFeedback=100` | 253, 269 |
| `Tier3DelayOn=1` | 232, 236 |
| C1 only | 212, 210 |

Combinations ran while the machine was overloaded, and ranged from 77 to 261. The next section measures warm code.

## At the peak, aged

Build fd93a5f2 on the reference cluster, after about 1 billion transactions; one try each. A worker's process started in 1.4 s, and its restore took 4.6 to 5.2 s.

| Fault | First output | Fresh | Steps after the restore |
|---|---|---|---|
| One worker is killed | No stall | | Its first 450 computed for 54 ms each, against about 10 warm. |
| All workers are killed | 17 s | 44 s | The first 243 took 72 ms each with their exchanges. The lag stayed at 18 to 19 s for 17 s. |
| All nodes are killed | 18 s | 47 s | The first 148 took 114 ms each. |

Those steps include larger ones of the backlog, so cold code is the likely cause, and not a proven one. The compilers need about a minute of CPU time on a worker. CPU time depends less on other jobs than throughput does,
so the inlining limits were compared by that: two shards in one process, scale 0.02, 9,000 steps of 840 transactions, three simultaneous pairs.

| | The JVM's defaults | The limits of `one-core.options` |
|---|---|---|
| C2 compiler, CPU seconds | 21.5, 25.1, 23.9 | 11.3, 12.3, 13.8 |
| CPU time of a step in the last 6,000, ms | 8.8, 8.9, 10.0 | 8.4, 9.2, 9.1 |
| The same in the first 200 | 14.4, 17.0, 17.0 | 14.7, 15.5, 17.9 |

The compiler finishes sooner, but the first steps are no faster. All processes now have milder limits ([small-step-cost.md](small-step-cost.md)), whose effect on a restart is not measured.

## What remains

1. Time a restart at the peak with the stricter limits, and with `CICompilerCount=8`. Try method profiles from an ahead-of-time cache (JEP 515), which needs a training run with an orderly exit.
2. Compile the kernels during the restore; the first step does that now.
3. Preload the cached tables during the election. That needs the manifest on the worker's disk, and would gain about 2 s.
4. Overlap the exchanges of consecutive steps in a replay of all groups. Merging timestamps, as pools do, would lose the feed history after the checkpoint.

In a later trace on overloaded cores (two groups of one shard, scale 0.05, 15,000 transactions/s, fresh after 41 s), the 10 s of log since the checkpoint took 18 s to replay as 480 steps, while the 27 s that were
buffered meanwhile took 10 s as 140 steps. So the number of steps since the checkpoint matters more than their input, and items 1 and 4 come first.
