# Running on 200 machines

## Topology

Flat all-to-all exchange had been measured at 167 to 216 ms for each timestamp on 200 one-core machines, against 35 ms
for a two-hop grid, with three exchanges of empty messages. So the exchange was built as a grid from the start, and
all-to-all was not tried again with the engine. [exchange-topology.md](exchange-topology.md) compares the grids.

## What broke, in order

All runs were the treasury workload at scale 1 and 300,000 transactions/s. The simulation had shown none of these, because
it does not charge for CPU time or heap.

| Symptom | How it was found | Cause | Change |
|---|---|---|---|
| The sequencers took 22 s to form a group | Their logs | 200 TLS handshakes on a cold one-core JVM | BoringSSL: 6.4 s of CPU became 1.25 s |
| Leadership changed every few seconds, to term 38, and no traffic passed | Stack samples: the leader was always in `readProducer` | A slow gateway made producers fail over. Each resent segment asked the leader for its history, which decoded whole records. The overload then caused more failovers. | One paged lookup for each reconnect, merged segments, and a silence timeout that adapts |
| One gateway at 100%, the others idle | CPU by machine | The client sent all 2,000 lookups/s on one connection | Concurrent reads spread over the gateways |
| 14 of 15 log nodes ran out of heap | A heap histogram: 900 MB of byte arrays and 70,000 queued entries | Gateways caught new subscribers up from history, and each request fanned out to all groups and their blobs | Reads are bounded in bytes and refused beyond that; recent history is served from the workers' memory |
| One-core gateways fell 40 s behind | CPU at 100%, a third of it in the tunnel; catch-up ran at 5 to 10 MB/s | Every gateway decodes the deltas of nearly all views | Relayed deltas are sent once instead of twice. That was not enough, until the workers filtered the deltas for each gateway. |
| With 33 log nodes, gateways and workers halted within a minute | The stack trace in a gateway's log | The ranking of log nodes sorted by a key that read the clock; the sort checks its comparator only from 32 elements | A partition instead of a sort |

The benchmark itself changed once: subscribers first connected under full load, which mixed a snapshot storm into the
warm-up and never finished at this size. They now connect during a pause, and `--snapshots-at` measures the storm. That
storm has not been shown to pass on this cluster.

With those fixes, 160 workers and 4 gateways of 8 cores sustained the peak at p50 381 ms and p99 2,150 ms.

## The tail

A trace of every step on every worker (`StepDriver`'s debug log) showed where the time went. The test cluster had a third of
the size and of the load: 54 workers, 5 log nodes and 3 sequencers with one core each, and one gateway with 6.

| Finding | Change |
|---|---|
| Every 15 s, input reads took up to 400 ms. All groups uploaded their checkpoints and history at once, at 48 MB/s each. | The groups start one after another. Later they also got a shared rate, because all 79 compact in the same checkpoint. |
| Timestamps alternated between long and short, and the long ones had exactly 1,024 entries: 16 producers' full windows. | [Pacing](#pacing) by the workers. Producers space their segments, so a timestamp has about 120 entries instead of 240. |
| The JIT compiler was 31% of a worker's JVM two minutes after the start, at the priority of the step. | Compiler threads run at nice 10. |
| Young collections took 7 / 31 / 61 ms at p50 / p90 / p99, probably from promoting into untouched pages. | A resident heap: 8 / 13 / 32 ms. |

Together they took p50 from 208 to 166 ms, p99 from 1,094 to 342 ms, and the step from 66 to 54 ms. That is one run each, and
the second also had the log's direct I/O. The changes were not measured one by one, because a run costs 4 core-hours. A pause of
15 s and the catch-up after it then no longer showed in the latency.

## Pacing

The leader used to issue the next timestamp at 75% of the recent step time. That estimate included the wait for input, which
varies most, so it often fired while the step had not begun; then it fired late. Now the workers report when the step's first
exchange has ended, which proves that every group has its input, and delay that report by the rest of the step less the time that
a report needs to bring the next input. It replaces the report at the end of a step, so the leader gets no more messages.

A wrong guess: when 1,000 simulated nodes published timestamps 604 ms old, a new, longer idle interval was blamed and removed. The cause
was the slack for recovering replicas, three times that test's interval of 200 ms. It is now at most 100 ms. The idle interval
stays at 100 ms, so an idle cluster of one-core machines still uses half of its cores.

## Where a transaction's time goes on 200 machines

| Part | Median | Floor |
|---|---|---|
| Waiting for the next timestamp | 61 ms, half of their spacing | Half a step |
| From the timestamp to the start of its step: commit, two levels of the tree, input reads | 44 ms | About 10 ms, for 5 round trips |
| 5 exchanges of 4 hops | 96 ms, or 4.8 ms a hop | 22 ms: a hop of empty messages took 1.1 ms at best |
| 6 stages | 7 ms | |
| The rest: producer, log write, output tree, gateway, client | About 100 ms, by subtraction | |

A worker uses 15% of its core in the event loop, 12% in the tunnel, 8% in the compiler and 6% in operators. The exchanges are slow
because each waits for the slowest of 79 groups: in each stage, the slowest group's faster replica took 4 to 6 ms against a median
of 1 to 2.5 ms, and it was a different group each time. The hosts withhold more than 8% of the core from a tenth of the machines, and
up to half. At the same load for each worker, a hop took 2.5 ms on 54 workers.

Latency also falls for five minutes after a start, as the compiler finishes: three runs in a row had medians of 314, 276 and 258 ms.

Compiling earlier, with `-XX:CompileThresholdScaling=0.25`, was tried beside the default on two clusters of 54 workers. The step took
170 against 181 ms, but the compiler took 20% of the core instead of 11%, and some replicas fell 5 s behind. It is not used.

Some gateways' subscribers stalled for up to 1.6 s while all steps were on time, with no collection or log line to explain it. The load
generator's tunnel dropped 0.3% of its outgoing packets, which may be the cause. One run with ZGC in the load generator stalled for
9 s and did not recover in its remaining 15 s; the gateways' metrics showed no delay, and the machines were released before the cause was found.

The series of [docs/scaling.md](../docs/scaling.md) ran twice. The first, on `8d2dc5d`, was worse: p99 was 663 ms healthy, 639 with the pause, 495
healthy again and 655 with the destroyed machine, and the longest stalls were 1,643, 867, 422 and 496 ms. One run before the shared checkpoint rate had
817 ms. The machines differed too, so the gains cannot be assigned to the code.

## How many workers should be active

The guess was that 158 workers are more than this load needs, and that 54 would be faster, with 15 hops instead of 20. They were
slower: a step took 181 ms against 109 ms, and 352 ms with 24 workers. A worker then receives 9 or 14 MB/s instead of 6.5, all of
it through the tunnel on its one core. (The smaller clusters ran beside each other, on the machines of the large one.) So the coordinator
still uses every worker that is not started with `--spare`.

## A restart of 200 machines

The sequencers went through 20 terms in 25 s, with leaders that lasted between 20 ms and 4 s, presumably because cold one-core JVMs answer 200
nodes' handshakes and heartbeats on the event loop that also runs Raft. The election backoff ends it. It delayed the restore by about 7 s and was left.

## 1,000 machines

The first attempt worked. Three changes were made for it beforehand, by arithmetic and not measured: workers without a layout report less often (900 would
have sent each sequencer 3,600 heartbeats a second), background calls probe for a leader less often, and idle connections are probed every
20 s, because the tunnel delays the first packet to a peer after 30 s of silence. The simulation of 1,000 nodes ran first.

A step took about 150 ms for 30 hops, so 5 ms a hop as on 200 machines, and about the same without any input: at this size a step is all
latency. Timestamps stopped for over half a minute while the nodes joined, and the next limit is the leader, whose core was 88% busy or withheld.

## Rejected on paper

The second was later [built and measured](overlapping-timestamps.md).

- **Pipelining every stage**, with one exchange that carries stage `k` of timestamp `t - k`. Timestamps would be five times as
  frequent for the same messages, but each tick would pay every stage's fixed cost: about 33 ms, so 165 ms and a wait of 16 ms,
  against 109 and 61 ms now.
- **Routing the next timestamp early** takes one exchange out of the cycle, which shortens the mean wait by 10 ms. It needs a
  second exchange in progress and a shard that routes during a step, on cores that are already half busy.
- **Gathering late stages at a few groups** needs a quarter of the messages, but puts 64 sends and receives in a row on those
  groups, against 32 in the grid.
- **Sending to one replica only** halves the messages, and gives up the faster of two at every hop.

## Recovery against the length of the history

One 8-core machine, scale 0.1 at 30,000 transactions/s, all processes killed. After 24 s of history (1.7 GB of state) the
first strict read came after 19.0 s, and after 25.7 s in a second run that shared the machine. After 240 s (2.7 GB) the restore
itself took 7.5 s, but that run gave no total: a gateway could not listen again, because the host's ephemeral ports began at
16384 and an outgoing connection had taken its port. Local clusters now choose ports below the actual range. The comparison
has not been repeated.

## After the packed exchange

These runs had the [packed format](exchange-format.md), four exchanges instead of five, and the new pacing. All are scale 1 at the peak load, with every transaction in p99.

| Machines | Build | Length | Visible p50 | p99 of each 30 s |
|---|---|---|---|---|
| 200 | Four topologies in turn, and mixed JVM options | 210 s | 246 ms | 426, 407, 456, 445, 374, 383, 379 ms |
| 200 | Four hops, and the [one-core options](one-core-jvm.md) | 150 s | 190 ms | 321, 304, 463, 304, 351 ms |
| 200 | The same cluster again | 60 s | 181 ms | 278, 330 ms |
| 40 | Three hops, five exchanges, the old pacing | 180 s | 447 ms | 1,415, 1,191, 1,402, 847, 1,031, 805 ms |
| 40 | One hop, five exchanges | 120 s | 448 ms | 1,659, 1,258, 1,992, 971 ms |
| 40 | The same cluster again | 120 s | 252 ms | 591, 838, 471, 517 ms |
| 40 | One hop, four exchanges, the one-core options | 120 s | | Failed |
| 40 | Nearly the same build, on new machines | 90 s | 267 ms | 673, 681, 540 ms |
| 40 | That cluster again, with a checkpoint writer paused from 37 to 52 s | 150 s | 231 ms | 447, 541, 374, 963, 1,072 ms |

On 200 machines a step is now 65 ms, of which the stages are 5 and the 16 hops 3.5 ms each. A worker spends 15% of its core in the event loop, 9% in its shard, and about
30% outside its JVM, mostly in the tunnel. The acknowledgment takes 85 ms, and the leader's core is 15% idle.

**One run did not hold the load.** Its lag was 3 s when the measurement began, before a worker was paused, and its median step took 750 ms. One worker's machine was lost at some time,
perhaps for lack of memory, and the final check reported feeds that had not delivered the last acknowledged timestamp. The logs were lost, so the cause is unknown. With 11 groups the state is close to the workers' memory
budget, and that build had larger join states and more frequent checkpoints than the one before, as well as another collector. New machines did not reproduce it: their workers were 30% idle, had about 600 MB free and
ran no full collection. Their last minute coincided with checkpoints of 80 to 120 MB for each group, instead of about 25.
