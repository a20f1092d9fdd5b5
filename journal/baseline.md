# The baseline commit

The tag `baseline`, commit `e370ec1ac594591722ae4b87e50da5a2b831b019`, is the fixed point of comparison for later changes.
This page compares it with commit `8c3ad3df7b61de5ce48f6f998bb0d07e58569e72`, at scale 0.1 of the treasury workload.

The commits ran alternately, baseline first, with no discarded runs, on an otherwise idle 32-core AMD EPYC virtual machine
with 128 GB, whose host has other tenants. Each commit used its own load generator and defaults. All twelve commands exited
with status 0, with no failed check or lookup.

## View maintenance alone

```sh
bin/lockstep bench --compute-only --scale 0.1 --threads 8 --transaction-count 3000000 --check-for 1s --json
```

Each cell lists three runs in order, at 15,000 transactions per timestamp.

| Figure | `baseline` | `8c3ad3d` |
|---|---|---|
| Transactions per second | 730,936; 955,282; 995,499 | 1,178,280; 1,088,568; 1,190,537 |
| Step p50, ms | 15.2, 15.2, 15.0 | 12.0, 12.9, 12.2 |
| Step p99, ms | 56.4, 26.1, 24.4 | 32.7, 30.5, 25.4 |
| Load, s | 5.5, 4.5, 5.0 | 4.8, 4.4, 4.6 |
| State after the load, and at the end, GB | 1.43, 2.48 in every run | 1.48, 2.25 in every run |
| Views checked | 4, 5, 4 | 4, 4, 3 |

The median rate is 1.23 times the baseline's. That is not the engine's gain alone: the later benchmark makes 750 MB resident
before it measures, so it excludes page faults that the baseline's time includes.

The reference measurements for scale 0.1 come from a different, busy 32-core AMD EPYC virtual machine, so they give no
exact ratio. [performance.md](../docs/performance.md) has the side-by-side comparison at scale 1.

| Reference measurement | 1 thread, transactions/s | 8 threads, transactions/s |
|---|---|---|
| Flink SQL 2.3, hand-tuned: 240 views merged into 33, about half of the emitted totals wrong | | 68,000 to 92,000 |
| Differential dataflow 0.23, hand-written | 104,000 to 107,000 | 485,000 to 511,000 |
| Hand-specialized Java without reference changes (the roofline) | 1,380,000 to 1,430,000 | |

## The whole cluster

```sh
bin/lockstep bench --scale 0.1 --subscribers 500 --warm-up 9s --duration 20s --json   # short
bin/lockstep bench --scale 0.1 --json                                                 # sustained: 120 s, 5,000 subscribers
```

Both offer 30,000 transactions per second. The sustained run replaced the third short run of `8c3ad3d`; the baseline has no
sustained run, and the reference measurements do not cover a whole cluster.

| Figure | `baseline`, short | `8c3ad3d`, short | `8c3ad3d`, sustained |
|---|---|---|---|
| Transactions per second | 29,988; 29,970; 29,975 | 29,990; 30,003 | 30,002 |
| Visible p50, ms | 28.1, 27.6, 27.4 | 33.2, 30.8 | 29.6 |
| Visible p99, ms | 56.7, 41.2, 42.0 | 88.1, 52.3 | 47.4 |
| Visible p99 with settlements, ms | 65.0, 44.8, 44.6 | 102.7, 57.9 | 50.4 |
| Visible maximum, ms | 124.8, 130.3, 107.2 | 215.3, 104.7 | 238.5 |
| Visible after acknowledgment, p99, ms | 37.3, 16.8, 17.4 | 62.6, 30.1 | 23.0 |
| Acknowledgment p99, ms | 36.0, 30.8, 30.8 | 62.2, 33.0 | 34.2 |
| Settlement visible, maximum, ms | 120.7, 127.2, 96.4 | 232.8, 96.5 | 131.7 |
| Longest stall, ms | 100.7, 98.0, 86.2 | 164.2, 75.4 | 97.5 |
| Lookup p99, ms | 37.3, 20.3, 20.5 | 63.4, 36.8 | 23.9 |
| Server cores | 5.94, 5.76, 5.55 | 8.25, 7.51 | 6.58 |
| Worker cores | 2.12, 2.06, 1.98 | 3.83, 3.01 | 2.24 |
| Gateway cores | 1.94, 1.94, 1.83 | 2.47, 2.40 | 2.48 |
| Log cores | 1.04, 0.88, 0.90 | 1.04, 1.02 | 0.99 |
| Sequencer cores | 0.84, 0.88, 0.84 | 0.91, 1.08 | 0.87 |
| Load, s | 6.5, 6.8, 6.5 | 7.4, 7.7 | 7.1 |
| Subscribers connected, s | 1.86, 1.40, 0.62 | 0.58, 0.64 | 1.22 |
| Feeds checked | 5, 5, 5 | 5, 5 | 50 |
| Views checked | 16, 23, 8 | 8, 11 | 11 |

In the short runs the later commit is worse: it uses 30 to 43% more CPU than the baseline's median, and its visible p50 is 3 to
6 ms higher. The cause is not isolated. Between the commits, a local cluster of this size changed to six shards a worker and
ZGC (`62d4f7d`), and the warm-up gained a pause for connecting subscribers (`0fab248`). The sustained run uses less CPU with
ten times the subscribers, which suggests that a warm-up of 9 s leaves compilation inside the measurement.
