# The timestamp interval, and two replicas against a standby

Both comparisons ran as local clusters on 8-core virtual machines, alternately, with answers checked:

```sh
bin/lockstep bench --scale 0.1 --rate 100000 --subscribers 300 --lookup-rate 200 --settlement-rows 0 \
  --warm-up 36s --duration 15s --node-option threads=2
```

## The interval

Each timestamp has a fixed cost: a Raft commit, every operator's flush, and a message for each subscriber. Larger batches also
combine more rows. With `--node-option timestamp-interval=...`:

| Interval | Workers' cores | All cores | Visible p50 | Visible p99 |
|---|---|---|---|---|
| 10 ms | 2.65, 2.87, 2.04 | 4.7, 5.3, 3.9 | 29, 34, 155 ms | 87, 94, 474 ms |
| 20 ms | 2.40, 2.51 | 4.4, 4.6 | 39, 38 ms | 79, 87 ms |
| 50 ms | 1.87, 1.80 | 3.5, 3.5 | 63, 64 ms | 98, 102 ms |

The host withheld 1.6 cores during the third run at 10 ms, and at most 0.3 during the others. From 20 to 50 ms the workers save a
quarter of their CPU, and the median grows by 25 ms. At 10 ms they pay an eighth more and p99 gains nothing. The default stays 20 ms.

The interval does not limit throughput, because it is only a minimum: when steps take longer, the workers' pacing makes the
timestamps larger. Offered 700,000 transactions/s, one worker with 2 threads took 795,000 (with a backlog), 509,000 and 336,000 at 20 ms, and 454,000
and 536,000 at 100 ms. The machine's own variation hides any difference.

A first series with 18 s of warm-up showed nothing but noise: 2.8 to 3.2 cores at every interval from 5 to 80 ms.

## Two active replicas against one with a standby

| | Two replicas | `--replicas 1` |
|---|---|---|
| Workers' cores | 2.63, 2.80, 2.80 | 1.34, 1.38, 1.51 |
| All cores | 4.9, 5.2, 5.1 | 3.5, 3.7, 3.9 |
| Visible p50 | 56, 57, 50 ms | 45, 49, 47 ms |
| Visible p99 | 167, 135, 129 ms | 127, 129, 168 ms |
| 79 groups of one-core machines at peak, healthy: sampled lag | 200 to 600 ms | 470 to 1,470 ms |
| The same, longest stall when a worker is paused for 15 s | 0.9 s | 31.8 s |

On one healthy machine a single replica saves 28% of all cores at the same latency. On many machines it is slower even without a
fault, because every hop waits for the slowest of 79 machines rather than of 79 pairs. Its standby is cold: the stall is 9 s of failure detection,
10 s until the rollback has restored the checkpoint, and the replay. Two replicas stay the default.

## Wake-ups in the step loop

Workers used twice the CPU of the compute-only benchmark for each transaction, and the handovers between the event loop and the
shards were suspected. A profile of one worker with 6 shards at 300,000 transactions/s said otherwise: 72% was in the stages
themselves, 2.5% in handing their results over, and 9% in the whole event loop. The difference is mostly the batch: 1,000
transactions for each shard and step against 15,000.

With one group, the last shard of a stage now starts the next itself, so a step wakes the event loop twice instead of up to 36 times,
and no stage waits while the loop seals history. The gain was not measured by itself; the profile bounds it at about 3% of a worker's CPU.
