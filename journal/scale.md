# Running on 200 machines

## Topology

Flat all-to-all exchange had been measured at 167 to 216 ms for each timestamp on 200 one-core machines, against 35 ms
for a two-hop grid, with three exchanges of empty messages. So the exchange was built as a grid from the start, and
all-to-all was not tried again with the engine. With 80 groups the grid has 3 hops. The treasury plan has 6 stages, and a
step at peak takes about 200 to 250 ms, judged from the lag between the latest and the completed timestamp.

## What broke, in order

All runs were the treasury workload at scale 1 and 300,000 transactions/s. The simulation had shown none of these, because
it does not charge for CPU time or heap.

| Symptom | How it was found | Cause | Change |
|---|---|---|---|
| The sequencers took 22 s to form a group | Their logs | 200 TLS handshakes on a cold one-core JVM | BoringSSL: 6.4 s of CPU became 1.25 s |
| Leadership changed every few seconds, to term 38, and no traffic passed | Stack samples: the leader was always in `readProducer` | A slow gateway made producers fail over. Each resent segment asked the leader for its history, which decoded whole records. The overload then caused more failovers. | One paged lookup for each reconnect, merged segments, and a silence timeout that adapts |
| One gateway at 100%, the others idle | CPU by machine | The client sent all 2,000 lookups/s on one connection | Concurrent reads spread over the gateways |
| 14 of 15 log nodes ran out of heap | A heap histogram: 900 MB of byte arrays and 70,000 queued entries | Gateways caught new subscribers up from history, and each request fanned out to all groups and their blobs | Reads are bounded in bytes and refused beyond that; recent history is served from the workers' memory |
| One-core gateways fell 40 s behind | CPU at 100%, a third of it in the tunnel; catch-up ran at 5 to 10 MB/s | Every gateway decodes the deltas of nearly all views | Relayed deltas are sent once instead of twice. That was not enough, and the measured runs use 4 gateways with 8 cores. |
| With 33 log nodes, gateways and workers halted within a minute | The stack trace in a gateway's log | The ranking of log nodes sorted by a key that read the clock; the sort checks its comparator only from 32 elements | A partition instead of a sort |

The benchmark itself changed once: subscribers first connected under full load, which mixed a snapshot storm into the
warm-up and never finished at this size. They now connect during a pause, and `--snapshots-at` measures the storm. That
storm has not been shown to pass on this cluster.

## Result

[docs/scaling.md](../docs/scaling.md) has the figures. The cluster sustains the rate with right answers, and misses the
latency goal by a factor of 4. A pause is masked, but the catch-up after it is not.

## What to try next

1. Give each view to a subset of the gateways, or filter large views on the workers, so that a gateway's work follows its
   subscribers rather than the whole output.
2. Pipeline timestamps through the stages. A worker was about 45% idle, waiting on about 15 hops in a row.
3. Throttle a resumed replica's catch-up, which competes with its neighbors' live messages.
4. The acknowledgment's p99 is 1.6 s, most of the tail. Its cause was not profiled.

## Recovery against the length of the history

One 8-core machine, scale 0.1 at 30,000 transactions/s, all processes killed. After 24 s of history (1.7 GB of state) the
first strict read came after 19.0 s, and after 25.7 s in a second run that shared the machine. After 240 s (2.7 GB) the restore
itself took 7.5 s, but that run gave no total: a gateway could not listen again, because the host's ephemeral ports began at
16384 and an outgoing connection had taken its port. Local clusters now choose ports below the actual range. The comparison
has not been repeated.
