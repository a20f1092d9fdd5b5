# The cost of the bug fixes

Build 5d6bf181 precedes the fixes in `bugs/`. It was compared with f6cf41e4, 5e148831 and last b3e8a74b, in three alternating runs for each
benchmark. Fixes after b3e8a74b are not measured.

Up to 5e148831 all ranges overlapped. Commit b3e8a74b was slower in every pair: in the two on a quiet host, by 7 and 11 ms of visible p99, and by 20% and 9% of the
SQL transfers. The likely cause is the quorum write before each publication ([W24](bugs/W24-foreign-cursors.md)); it was not measured alone. Two more costs are suspected, and
neither was profiled: more CPU at the peak load, and a slower drain of a Kafka backlog.

## With the seal before publication

Each run executed the commands of the next two sections in turn, on the same kind of machine, so its CPU seconds cover both. No run failed, and every check held.

| | 5d6bf181 | b3e8a74b | 5d6bf181 | b3e8a74b | 5d6bf181 | b3e8a74b |
|---|---|---|---|---|---|---|
| Transactions/s | 300,028 | 300,026 | 299,789 | 299,872 | 299,743 | 299,928 |
| Server cores | 10.52 | 10.57 | 9.52 | 10.17 | 9.18 | 11.11 |
| of which workers | 6.63 | 7.05 | 6.33 | 6.81 | 6.12 | 7.41 |
| sequencers | 0.52 | 0.58 | 0.51 | 0.58 | 0.48 | 0.60 |
| Visible p50, ms | 48.9 | 50.8 | 44.7 | 48.8 | 44.2 | 59.6 |
| Visible p99, ms | 102.2 | 108.9 | 100.0 | 110.5 | 87.6 | 259.7 |
| SQL transfers/s | 3,731 | 2,980 | 3,403 | 3,091 | 4,158 | 1,344 |
| Their mean latency, ms | 17.2 | 21.5 | 18.8 | 20.7 | 15.4 | 47.6 |
| CPU time used, s | 2,393 | 2,238 | 1,964 | 2,118 | 1,957 | 2,268 |
| CPU time that the host withheld, s | 6 | 2 | 1 | 1 | 1 | 87 |

## The peak load

`bin/lockstep bench --scale 1 --duration 60s` on an otherwise idle 32-core AMD EPYC virtual machine with 128 GB, on a shared host. The columns
are in the order of the runs. No run failed, and every check held. CPU seconds cover the whole run, including the load generator, the load and the checks.

| | 5d6bf181 | 5e148831 | 5d6bf181 | 5e148831 | 5d6bf181 | 5e148831 |
|---|---|---|---|---|---|---|
| Transactions/s | 299,789 | 299,977 | 299,944 | 299,816 | 299,859 | 300,007 |
| Server cores | 11.02 | 11.21 | 9.29 | 9.96 | 9.64 | 11.57 |
| of which workers | 6.99 | 7.53 | 6.21 | 6.71 | 6.43 | 7.74 |
| gateways | 2.66 | 2.15 | 1.82 | 1.89 | 1.90 | 2.26 |
| log nodes | 0.84 | 0.94 | 0.76 | 0.82 | 0.83 | 0.98 |
| sequencers | 0.53 | 0.59 | 0.50 | 0.54 | 0.48 | 0.59 |
| Visible p50, ms | 51.6 | 52.1 | 44.0 | 46.7 | 55.8 | 77.8 |
| Visible p99, ms | 132.2 | 125.4 | 75.5 | 82.2 | 257.2 | 155.9 |
| The same with settlements | 133.2 | 129.7 | 82.7 | 87.2 | 256.5 | 156.5 |
| Maximum, ms | 257.0 | 249.7 | 185.9 | 148.9 | 391.9 | 247.4 |
| Longest stall, ms | 99.9 | 106.7 | 85.3 | 80.7 | 185.6 | 112.9 |
| Load, s | 40.3 | 34.5 | 29.9 | 32.8 | 30.3 | 40.3 |
| CPU time used, s | 2,248 | 2,049 | 1,732 | 1,878 | 1,798 | 2,126 |
| CPU time that the host withheld, s | 106 | 59 | 2 | 2 | 180 | 536 |

The earlier comparison:

| | 5d6bf181 | f6cf41e4 |
|---|---|---|
| Server cores | 10.8, 9.7, 9.6 | 10.7, 10.5, 11.3 |
| Visible p99 with settlements, ms | 97, 79, 79 | 92, 88, 101 |

The later commit used more cores in five of the six pairs. The median of 5e148831, 11.2, is just above the range of 5d6bf181, but the
runs of each commit differ by 1.6 to 1.7 cores. In the only pair from which the host withheld almost nothing, the difference was 0.7 cores, or 7%.
Settling it needs more runs on a quiet host.

[peak-load.md](peak-load.md#release-010-and-after) has the runs of 808f9fc and 0.1.0, which these supersede.

## SQL transfers

`WARM_UP_SECONDS=5 DURATION_SECONDS=10 benchmarks/transfers.sh` on a 32-core AMD EPYC virtual machine, on a busy host. No run failed, and every
balance was correct. CPU seconds include the cluster's start and the warm-up.

| | 5d6bf181 | 5e148831 | 5d6bf181 | 5e148831 | 5d6bf181 | 5e148831 |
|---|---|---|---|---|---|---|
| Transactions/s | 968 | 1,501 | 615 | 737 | 2,347 | 2,405 |
| Mean latency, ms | 66.1 | 42.6 | 104.0 | 86.8 | 27.3 | 26.6 |
| CPU time used, s | 189 | 250 | 183 | 220 | 223 | 267 |
| CPU time that the host withheld, s | 88 | 60 | 220 | 150 | 29 | 17 |

Ordering the six runs by rate also orders them by withheld CPU time, so the higher rates of 5e148831 are no evidence of a gain. It used more
CPU time in each pair, but also committed more transactions, and the ranges overlap.

Earlier comparisons, in transactions/s:

| Host | Earlier commit | Later commit |
|---|---|---|
| Noisy | 5d6bf181: 2,657, 3,760, 4,231 | f6cf41e4: 3,694, 3,331, 3,412 |
| Quiet; superseded | 0.1.0: 3,006 to 3,071 | 5fdbd58: 3,084 to 3,681 |

With the runs under `KILL_ROLES="worker log sequencer"`, 5fdbd58 took 1.5 times the CPU of 0.1.0, including the clusters' start.

The rate of 5d6bf181 alone ranges from 615 to 4,231 across the two series, so only runs that alternated can be compared.

## A Kafka backlog

With the fixes, a Kafka source drained a backlog at about half its former rate. That was one noisy comparison, and it was not repeated for 5e148831.

## SQL transfers before the fixes

Transactions/s of `benchmarks/transfers.sh` on [earlier commits](measured-commits.md), which lack the quorum read and the seal that each awaited write waits for:

| Case | Release 0.1.0, which checked nothing | With the vote |
|---|---|---|
| `KILL_ROLES="worker log sequencer"` | 2,503 to 2,705 | 2,769 to 2,949 |
| Everything on 4 cores (`taskset -c 0-3`), after a warm-up of 10 s | 2,554 to 2,843 | **1,456 to 1,921** |
| `CONNECTIONS=1`, 2 s after a warm-up of 3 s | 48 | **35 to 50** |
