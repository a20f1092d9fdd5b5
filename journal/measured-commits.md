# The commits behind the published figures

| Page | Figures | Commit |
|---|---|---|
| [performance.md](../docs/performance.md) | View maintenance against differential dataflow | d9a66115 |
| | Threads, and other workloads | 3a73ce6 |
| | The whole cluster | 084dbe18 |
| | The plots at the peak load and with faults | c394c1f |
| | Latency against load | 1a5efaf |
| [writes.md](../docs/writes.md#speed) | Transfers without faults | b3e8a74b against 5d6bf181 |
| | Transfers with faults | 5fdbd58 against bd3a124 |
| | Transfers on 4 cores | 5e5cc11 against bd3a124 |
| | Transfers on one connection | 27790d5 against bd3a124 |

## Faults and reconnects

| Longest stall when | Goal | c394c1f | 7b194d2, on a busy host |
|---|---|---|---|
| A worker is paused, slowed, killed | 250 ms | 246, 91, 132 ms | 295, 136, 95 ms |
| A log node is paused, slowed, killed | 250 ms | 66, 60, 81 ms | 265, 78, 76 ms |
| The sequencer leader is killed | 750 ms | 661 ms | 438 ms |
| A gateway is killed | 1 s | 687 ms | 674 ms |

| Event | Goal | Measured | Commit |
|---|---|---|---|
| A gateway is paused | Stall 1 s | 918 ms | fc418c8 |
| A killed worker serves again | 30 s | 36 s: **missed** | c394c1f |
| All processes are killed and started, until results are fresh; 1,000 subscribers | 20 s | 23.9 s: **missed** | e6c5e98 |
| 5,000 subscribers resume from 30 s old cursors | 5 s | 7.4 s: **missed** | 7b194d2 |
| 1,000 more subscribers take snapshots | Others' p99 250 ms | All live in 2.4 and 1.9 s; the others' maximum 189 and 217 ms | fc418c8, 7b194d2 |
