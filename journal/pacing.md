# Pacing: one wait for each transaction

## Problem

At the peak, the visible p50 was 42 to 45 ms on one steady machine, and over half of it passed before a worker had the input. A
transaction waited for the producer's tick, the client's spacing of segments, the gateway's timer of 7 ms, the next timestamp, the commit
and then the input read. Six rules set these waits without knowing of each other. 64 SQL connections on 4 cores were a third slower than
in 0.1.0.

## Method

Each part of the path got a timer (`LatencyStage`), which `bench` prints. Timers need no agreement between clocks and no trace id in the
messages, and their means add up. All runs were on shared 8-core virtual machines whose speed varied by up to a factor of two within
minutes, so compare only neighbors, and trust the stages' means more than any p99. Answers were checked in each run.

- **Local:** a whole cluster on one machine, `bench --scale 0.02 --rate 100000 --subscribers 500 --settlement-rows 0 --warm-up 45s
  --duration 20s --node-option threads=2`.
- **Separate:** 3 sequencers, 6 log nodes, 2 gateways and 2 workers without replicas, each on its own machine with TLS, at 200,000
  transactions/s after a warm-up of 35 s. Their tunnels take 1.2 ms each way, plus 15 to 35 µs for each KB.

## Each wait and its floor

Means in ms, one run each. An fsync takes 0.2 ms there, and a loopback message 0.03 ms.

| Stage | Local: floor | Before | With requested batches | Separate: floor | Before | After |
|---|---|---|---|---|---|---|
| Gateway's batch and leader's queue | 10, half the interval | 13.9 | 11.3 | 10 | 22.6 | 14.7 |
| Log write | 0.3 | 2.1 | 2.6 | 2.6 | 5.2 | 4.8 |
| Commit | 0.3 | 3.0 | 2.4 | 2.6 | 6.1 | 6.2 |
| Input read | 0, if overlapped | 1.3 | 0.9 | 0 | 9.2 | 2.7 |
| Input queue | 0 | 4.4 | 1.1 | 0 | 4.5 | 5.6 |
| Visible p50 | | 41 | 35 | | 96 | 73 |

The write and the commit are eight times their floor on one machine. Their profiles are flat: no method but the system calls has 5%. A
thread that wakes runs for 100 to 300 µs on cold caches, and each of the two stages wakes six in a row. So the changes remove wake-ups
and messages, not instructions.

## Changes

**The leader requests each batch** (`BatchCollector`, `BatchScheduler`). The gateway's timer and the timestamp were two independent
clocks, so their waits added up, and each timestamp cost three blobs for each gateway. [ingest-cost.md](ingest-cost.md) rejected one blob for
each timestamp because a late write would miss it. The leader therefore waits for the batches, for one interval at most, and not again
for a gateway that has missed that. Local, one pair on each of two machines:

| | Before | After |
|---|---|---|
| Log nodes, cores | 0.62, 0.65 | 0.38, 0.44 |
| Visible p50 | 41, 52 ms | 35, 66 ms |
| Visible p99 | 99, 162 ms | 79, 154 ms |

In the run with 66 ms the workers' compilers took a whole core, and a step took longer than the interval.

**Most of a batch is written ahead where writes are slow.** A wrong guess was that only messages cost time. On separate machines one blob
took 7.4 ms against 4.8 for blobs of 40 KB, and the p50 was 82 against 73 ms. A fixed size would give the gain in CPU back on one machine,
so a gateway writes ahead only while its writes take over a fifth of the interval. That rule, against none, had writes of 9.1 and 5.6
against 10.1 ms in three noisy runs.

**Workers read the input of the proposed record** during its commit. The wait for input fell from 6.9 to 3.0 ms on separate machines, and
from 0.9 to 2.3 ms to 0.2 to 0.7 ms locally. Sending blobs from the gateways to the workers could save the remaining 3 ms, but needs an
assignment of segments that does not depend on the record, and competes with the log write for the gateway's link. It was not built.

**One model of the workers** (`WorkerPipeline`) replaces the workers' own timer and the leader's average of step times. The old loop
started a timestamp only after the report of the one before, so their spacing was at least the lead time: 50 ms for steps of 24 ms in one
measurement on four workers. Now up to four are in flight.

The first version did that whenever the lead time exceeded the step. With both near 25 ms it gained nothing: the p50 was 82 ms with and
without it, although the first run also had the proposals, because the queue grew from 0.8 to 7.1 ms. In a second pair it lost, 108
against 90 ms. A queue forms whenever a step is slower than the median, and those steps had a p99 of three times their mean. It now
overlaps only from a lead time of 1.5 steps. The gain above that was checked only in the model's test.

The model at first lost the old report at the end of a step, so after long steps it kept their spacing for three more timestamps. A worker
now also reports a step that ends 10 ms early. Four pairs of runs with a worker paused for 2 s showed no difference above their noise.

This is not yet one controller. The slack for a replaying replica, the records' budget, the client's spacing and the interval of quorum
reads remain separate rules.

**Group commit for synchronous transactions.** A tenth of the interval between timestamps made 64 connections run many small ones, and
each timestamp costs about 12 ms of CPU in ten cold JVMs. A gateway now closes such a batch once as many transactions wait as were
recently unacknowledged, or after two commit durations. `benchmarks/transfers.sh`, transactions/s:

| | 0.1.0 | Before | After |
|---|---|---|---|
| 8 cores | 2,551 | 2,158 | 2,661 |
| 4 cores | 1,444 | 829 | |
| 4 cores of another machine | 2,396 | 1,596 | 2,566 |

The suspects had been the session's time zone, the leader's scan of its queue and the reads before each update. The first two did not
appear in the profile, and the third took 3% of the gateway. The compilers took half of all CPU.

**Strict reads wait for the next publication as a batch,** and a stream's small segments do not wake the event loop. Together they halved
the wake-ups of the gateways' event loops, from 3,500 to 1,900 a second, but saved only 0.04 of 0.36 cores. They were not measured apart.

**A stream's consecutive entries are merged** before their submission, which leaves the sequencers about a quarter as many. In four
alternating pairs at 60,000 transactions/s, their event loops took 0.28 to 0.31 cores against 0.31 to 0.33, and the commit 2.2 to 2.7 ms
against 2.8 to 3.9.

Three smaller changes were not measured by themselves: validators cache the checkers of each shape, a message is sized without reading its
primitive fields, and the garbage fence no longer scans ten minutes of records.

**Earlier compilation.** One SQL connection starts at 22 commits/s and needs a minute to reach 160, because code that runs once for each
timestamp reaches the optimizing compiler only after thousands of them. Commits/s from 20 to 40 s, on four machines:

| JVM options | Commits/s |
|---|---|
| Default | 77, 109, 54, 80 |
| `-XX:+AlwaysPreTouch` | 65, 87, 54, 80 |
| `-XX:MaxNewSize=12m` | 61, 98, 38, 69 |
| C1 only, with `-XX:CompileThresholdScaling=0.1` | 75, 118, 58, 54 |
| `-XX:CompileThresholdScaling=0.1` | 91, 180, 102, 110 |

In the main job at 60,000 transactions/s, the last option lowered the gateways, log nodes and sequencers from 1.93, 1.84 and 1.69 cores to
1.47, 1.64 and 1.35. It raised the workers from 2.11, 2.14 and 1.76 to 2.95, 3.42 and 2.44, and on 4 cores 64 connections committed nothing
in their first 4 s. So only local clusters with six processors for each node use it, and not for workers.

## Other interfaces

The treasury's 250 views on the local cluster, one run each:

| Input | Transactions/s | Latency | Gateways' cores |
|---|---|---|---|
| Java client | 60,000 offered | Visible p50 33 ms, p99 78 ms | 0.9 |
| JSON over HTTP (`--http-input`) | 60,000 offered | Visible p50 33 ms, p99 80 ms | 1.5 |
| `examples/pgbench/transfer.sql` without subscribers, 256, 64 and 1 connections | 4,951, 3,354, 120 | Mean until published: 52, 19, 8 ms | |

A transaction costs about 7 µs more as JSON, so the peak would need two more cores.

## Not built

- **An acknowledgment that does not wait for the workers' pacing.** It needs either several records in one step, which changes what a
  timestamp means for feeds and `AS OF`, or several commits for one open timestamp. Both bring back the blobs and commits that were just
  removed, and neither makes a transaction visible sooner. A SQL commit waits for the workers anyway.
- **Small transactions inside the Raft entry** would save one SQL connection the log write, about a fifth of its time. But durability would then
  not rest on the log nodes, as promised, and the sequencers would hold ten minutes of such input in memory.
- **Telling producers when the next batch closes** would halve their segments, for an estimated 0.1 cores. It gains no latency: the margin
  that it needs is as long as today's linger of 4 ms. The load generator's tick stays 5 ms, so that its figures remain comparable.
- **A shorter default interval.** At 10, 15 and 20 ms the local p50 was 46, 37 and 44 ms, with steps of 11 to 14 ms that hid any gain.
- **Timestamps on demand for an idle cluster.** Bounded reads and `now()` rest on one every 100 ms. Ten idle processes still use 0.3 cores, a quarter
  of it on the log nodes, which scrub. Only clusters whose empty step takes over 20 ms now space them further, which was not measured.
