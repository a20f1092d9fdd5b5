# Pacing: one wait for each transaction

## Problem

Over half of the visible latency passed before a worker had the input. A transaction waited for the gateway's timer of 7 ms, the next timestamp, the commit and the input read, and
the timers knew nothing of each other. Gateways, log nodes and sequencers used 1.3 cores at only 50,000 transactions/s. Their profiles are flat: an event loop that wakes runs for 40 to 90 µs.
So the changes remove wake-ups and messages, not instructions.

## Method

Each stage has a timer (`LatencyStage`), which `bench` prints. Every figure is one run on shared machines, so trust counts and means more than any p99.

- **Small:** 8 cores of a busy machine, `bench --scale 0.03 --rate 50000 --subscribers 1000 --settlement-rows 20000 --duration 20s`, 2 shards. Cores exclude the JIT compiler.
- **Peak:** a 32-core virtual machine by itself, `bench --scale 1`, for 40 to 60 s. Its host withheld 1 to 146 CPU seconds in a run, which moves every figure.

## Each change

| Change | Small: before | After |
|---|---|---|
| Workers read a proposed record's input during its commit | Input read 0.47 ms; peak 1.6 | 0.10 ms; peak 0.4 |
| An entry behind a quorum read is sent without waiting for a heartbeat | Commit 2.1 ms, seal 1.7 | 1.4 and 1.0, but the log write fell by as much in that run. A prototype cut the SQL commits over 15 ms from 15 of 1,021 to 0 of 1,075. |
| Generated codecs: their share of the event loops | Sequencers 17%, gateways 11%, workers 18% | 8%, 5%, 8%; the totals stayed within the noise |
| The leader requests each batch | Batch and queue 13.5 ms; log nodes 0.30 cores; gateway loops 0.28 cores and 6,200 wake-ups/s | 9.4 ms; 0.13; 0.15 and 2,600. This run also compressed its history. |
| Group commit instead of a blob every 3 ms: one-row `UPDATE`s/s after 25 s, with 1 and 16 connections | 114 and 1,898 | 197 and 3,595 |

On quieter cores, one connection made 101 commits/s in its first 5 s, 307 after 20 s and 411 after 35 s.

[ingest-cost.md](ingest-cost.md) rejected one blob for each timestamp because a late write would miss it. The leader therefore waits for the batches. Where writes are slow, every batch would be late and wait a whole
step, and a prototype on separate machines had a p50 of 82 ms with one blob against 73 with several. So a gateway whose writes take over 5 ms keeps its timer. Letting gateways predict the next timestamp was
rejected on paper: the margin that it needs equals the wait that it saves.

## The interval at the peak

| Build | Time between timestamps | Shards | Withheld, s | Cores: all; shards | Step, ms | p50, ms | p99 of each 30 s, ms |
|---|---|---|---|---|---|---|---|
| Before these changes | 20 ms | 6 | 106 | 11.7; 6.4 | 19 | 65 | 205, 114 |
| With them | 20 ms | 6 | 41 | 10.7; 6.2 | 17 | 51 | 880, 112 |
| | 40 ms | 6 | 1 | 8.3; 5.0 | 23 | 69 | 140, 115 |
| | 40 ms | 12 | 31 | 9.9; 6.0 | 22 | 69 | 184, 122 |
| And earlier compilation | 30 ms | 8 | 18 | 10.3; 6.2 | 18 | 55 | 125, 111 |
| Later, with fair admission | 40 ms | 6 | 146 | 11.7; 5.8 | 38 | 121 | 326, 192 |
| And [preloaded runs](cold-runs.md) | 40 ms | 6 | 31 | 8.8; 5.1 | 22 | 73 | 134, 127 |
| | 24 ms | 6 | 9 | 10.1; 5.7 | 15 | 53 | 110, 103 |

The 880 ms are one episode of 3 s with slow log writes, whose cause was not found. We had planned to issue timestamps as soon as the workers are ready, but that buys milliseconds with cores. The interval
instead grows while the shards are busy. Its limit was first 40 ms, and is now 30, because the p99 is still above 100 ms. That value was interpolated; the next section measures it.

The last three rows have an input read of 2.5 to 6.9 ms instead of 0.4. The fair queue interleaved the streams of a submission, so nearly each segment became a read of its own. A submission is now grouped by stream,
and a worker sorts its segments by blob before it merges them. The input read at the peak then took 0.2 to 0.3 ms. Small runs do not show the effect, because the queue does not interleave light streams.

## Against build 2bbc5462

`bench --workload treasury --scale 1 --duration 60s` ran alternately on one 32-core machine. Each cell lists three runs in order, and every check held. The comparison spans all changes between the two commits, not only pacing.

| | 2bbc5462 | 2e31b79e |
|---|---|---|
| Withheld CPU time, s | 28, 2, 37 | 3, 5, 1 |
| Server cores | 11.65, 10.31, 11.60 | 8.51, 9.16, 8.53 |
| of which workers | 7.37, 6.84, 7.70 | 5.72, 6.13, 5.76 |
| gateways | 2.77, 2.02, 2.25 | 1.72, 1.80, 1.70 |
| log nodes | 0.89, 0.88, 0.99 | 0.51, 0.65, 0.52 |
| sequencers | 0.62, 0.57, 0.66 | 0.56, 0.58, 0.55 |
| Visible p50, ms | 56, 51, 68 | 53, 60, 55 |
| Visible p99, ms | 124, 109, 200 | 117, 138, 117 |
| The same between settlements | 120, 103, 200 | 115, 136, 115 |
| Maximum, ms | 232, 179, 401 | 180, 216, 189 |
| Longest stall, ms | 101, 89, 123 | 96, 110, 116 |
| Acknowledgment p99, ms | 69, 61, 114 | 72, 85, 73 |
| Disk bytes per input byte | Not reported | 17.6, 19.3, 16.5 |

CPU time fell, but latency did not. The host disturbed two of the old build's runs, so the medians' difference of 26% in cores overstates the gain. Against its one undisturbed run, the new build uses 11 to 17% fewer cores,
and its p50, p99 and longest stall are higher in all three runs. Earlier runs of 7bef34a4, with 2 to 9 s withheld, had p99s of 114, 143 and 165 ms on 10.5, 10.2 and 11.0 cores.
The input is 14.2 MB/s. For each of its bytes, log nodes write 13.2 to 14.1, workers 3.1 to 5.1, and sequencers 0.2.

| Stage of 2e31b79e | Mean, ms |
|---|---|
| Batch | 14.0, 11.7, 13.5 |
| Log write | 5.2, 7.8, 5.0 |
| Sequencer queue | 4.0, 10.2, 6.4 |
| Commit | 2.8, 4.5, 2.9 |
| Input read | 0.2, 0.3, 0.3 |
| Input queue | 1.1, 16.4, 1.5 |
| Compute | 16.1, 17.4, 16.8 |
| Exchange | 0.1, 0.1, 0.1 |
| Output | 1.8, 1.9, 1.9 |
| Seal | 2.3, 4.0, 2.6 |
| Fan-out | 5.3, 5.5, 5.0 |
| From the timestamp to its publication | 25.5, 30.8, 27.0 |

The second run's input queue grew by far more than its time to publication, which suggests that only one replica was behind. Its cause was not investigated.

## Compilation

One connection's commits/s, in one run each. No option was adopted. A prototype had found that a scaling of 0.1 costs the workers 0.7 to 1.3 cores in their first minute.

| JVM options | 0 to 5 s | 15 to 20 s | 35 to 40 s |
|---|---|---|---|
| Default | 101 | 179 | 412 |
| `-XX:CompileThresholdScaling=0.2` | 72 | 320 | 323 |
| The same with C1 only, on a busier machine | 137 | 212 | 217 |

## Not built

- **An acknowledgment that does not wait for the workers' pacing.** It needs either several records in one step, which changes what a
  timestamp means for feeds and `AS OF`, or several commits for one open timestamp. Both bring back the blobs and commits that were just
  removed, and neither makes a transaction visible sooner. A SQL commit waits for the workers anyway.
- **Small transactions inside the Raft entry** would save one SQL connection the log write, about a fifth of its time. But durability would then
  not rest on the log nodes, as promised, and the sequencers would hold ten minutes of such input in memory.
- **Telling producers when the next batch closes** would halve their segments, for an estimated 0.1 cores. It gains no latency: the margin
  that it needs is as long as today's linger of 4 ms. The load generator's tick stays 5 ms, so that its figures remain comparable.
- **A cheaper seal.** It takes 2 to 3 ms at the peak, and one durable quorum write must remain. Sending checksums from the workers would save one message of its four.
- **Splitting deltas on the shards.** Selecting and encoding a step's output takes 1.7 to 2.5 ms on the event loop. Each shard would encode each view for each gateway, which costs more CPU.
- **Merging a stream's entries** saved a prototype 0.03 cores, and would change what a retry's skip count means.
