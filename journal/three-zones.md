# Latency on separate machines in three zones

**Questions that one machine cannot answer.** At the peak, build 2bbc5462 has a p99 of 121 to 145 ms on one machine and 411 to 472 ms on 23 machines in three zones.
Which stages hold the difference? Why is the p99 still 781 ms two minutes after a zone has returned? And what still grows with the history, now that it is in runs?

**Set-up.** 5 sequencers and 9 log nodes of 2 cores, 6 workers of 8, 3 gateways of 4 and a load generator of 8, with TLS, G1 and default settings; round trips of about 2 ms.
The build had the packed exchange, requested batches, reads during the commit, history on its own thread, and checkpoints every 10 s. Two runs of the peak, of 6 and 10 minutes,
on one cluster. The load generator's checks held in both. Build 2bbc5462 did not run on these machines, whose processors may be faster than those of its measurement,
so the gain is not attributed to any one change.

**Healthy.** The p99 of each 30 s was 125 to 167 ms, and 125 to 141 ms in the first run; the median was 64 ms.

| Stage | Batch | Log write | Sequencer queue | Commit | Input read | Input queue | Compute | Exchange | Seal | Fan-out |
|---|---|---|---|---|---|---|---|---|---|---|
| Mean, ms | 9.6 | 4.0 | 2 | 3.5 | 0.6 | 5 | 6.8 | 6.8 | 4.7 | 2.9 |
| Worst node's p99, ms | 24 | 9 | 18 | 5 | 25 | 234 | 27 | 23 | 10 | 15 |

The input queue has the tail, probably behind the settlements. A worker used 2.1 cores, and a gateway at most 1.

**Faults,** one try each.

| Fault | p99 of each affected 30 s, ms | Highest latency, ms |
|---|---|---|
| A log node is paused for 40 s | 140 to 149 | 264 |
| A worker is killed and restarted | 274, 167 | 474 |
| The leader is cut off | 385 | 635 |
| A worker is cut off | 649 | 976 |
| A gateway is cut off | 1,176 | 2,095 |
| The leader's zone is cut off for 55 s | 801, 396, 519, 164, then as healthy | 1,551 |

- The zone's cut took three terms to elect a leader. While it lasted, the p99 of log writes rose to 96 ms, and a log node's disk grew by up to 150 MB/s, which points to repair.
- The first guess for the worker's cut was a timeout. But the stall began 2.2 s after the cut, at the first checkpoint that its peer had to write, with no replica to cover for it.
- A gateway's clients wait 0.55 s, and connecting 5,000 of them takes 2.7 s. The gateway had up to half of them, which would explain the rest.
- Latency returned to normal within a minute of the heal. The cause of the earlier build's lasting 781 ms was therefore not found.
- The killed worker served after 25 s: 5 s until it ran, 5 s of restore and 15 s of catch-up. After a kill of all nodes with 10 minutes of history, results were fresh
  38 s after the restart, of which the restore took 6 s. The expectation was that the restore dominates; replay and catch-up do.
- A worker's state stayed between 6.0 and 6.8 GB over the 18 minutes. Each log node's disk grew by 22 MB/s until the input's retention began.
