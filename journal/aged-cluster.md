# Recovery on an aged cluster

## Reproduction

Release 0.1.0 on the reference cluster (5 sequencers and 12 log nodes of 2 cores, 4 workers of 8 cores and 32 GB, 3 gateways of 4
cores, TLS), with `bench --scale 1 --history 900s --duration 420s`. The history loaded in 322 s. One run; its answers were right.

| Phase | Visible p99 of each 30 s |
|---|---|
| Healthy | 231, 243, 236, 251 ms |
| One worker killed and restarted; it was not serving 150 s later | 919, 676, 586, 704, 1,020 ms |
| Every process killed and restarted | Fresh after 100 s |

| Part of the 100 s | Time | Profile of one worker |
|---|---|---|
| Stop, start and election | 9 s | |
| Restore of about 20 GB | 33 s | 45% of the samples append and pack the join state of `postings` again, 40% insert rows into hash tables. The shards are far from busy. |
| Replay, until the first new timestamp | 35 s | 24% decodes the chunks of `postings`, which also spill to disk again |
| Catch-up | 23 s | 15% searches undo logs for key lookups |

The restarted worker abandoned its restores because their blobs were deleted. A checkpoint was pinned only while a replica reported
`restoring`, not while it ran and still loaded the deferred chunks. We first also blamed dropped exchange messages, because both cases
log the same warning, but each late abandonment follows a failed blob read.

## What limits a recovery

All figures below are single runs on one cluster of the same shape, at 300,000 transactions/s. Its machines are virtual and their
traffic goes through tunnels. The history grew from run to run, which is against the later ones. Both benchmarks' answers were right.

| Resource | Measured |
|---|---|
| Network | A worker restores at 185-270 MB/s: about 4.4 GB in 22 s. Four plain TCP streams into another machine of that size reached 165 MB/s. |
| CPU | Each shard is busy for about 6 s of those 22 s. |
| Spill file | The seven shards waited uninterruptibly while they wrote history to one file. |
| Replay | Steps of 20 ms replay in 0.9 of their time once the code is compiled, and in 2.2 times that while history downloads. |

So a restore is bound by its bytes here. The 45% that repacks the join state is a share of CPU samples, not of time, and three times the
read-ahead changed nothing (22 s both).

## A restart of everything

Each row adds to the one above.

| Change | History | Checkpoint age | Restore | Then until fresh | Total | History loaded, after the restore |
|---|---|---|---|---|---|---|
| None (3def4fa) | 1,000 s | 7 s | 23 s | 40 s | 71 s | Not logged |
| A spill file for each shard | 1,130 s | 6 s | 22 s | 28 s | 59 s | 25 s |
| History loads between steps, and slowly while behind | 1,270 s | 12 s | 29 s | 25 s | 62 s | 78 s |
| Checkpoints do not wait for it | 1,770 s | 10 s | 41 s | 24 s | 74 s | 81 s, the last 37 s without traffic |

The third row had a cost that we had not foreseen: the first checkpoint came 97 s after the restore and had 1.5 GB. In the fourth it
came after 20 s. What remains is that `postings` is unreadable for three times as long.

## One worker restarts

| Change | Result |
|---|---|
| Leases on the checkpoint, the input and the exchange messages | Both restarts caught up, from the first checkpoint that followed them. Spooling to disk is tested only in the simulation. |
| No slack at all | A lag of 41 s was gone in 38 s, because a replaying replica does not wait for exchanges. Visible p99 was still 510 and 563 ms, so slack was not the main cause. |
| Also checkpoints at a quarter of the rate | The spikes came every 10.5 s: with one replica, nothing masks the writer. The highest latency of each 10 s went from 566-698 ms to 370, 857, 658, 357 ms, and p99 to 356 ms, but the replica caught up during that time, so this is weak evidence. |
| Kept: slack of 1.5 times the active time of a step, and that rate while a replica is missing or behind | p99 of each 30 s: 321 ms before; 303, 881, 274, 289 and 302 ms from the kill on. Restored 39 s after the kill, level after 81 s, all history loaded after 111 s. |

Slack was not removed, because steps that have no waits replay no faster than they ran. Starting it only once a replica fails to gain
would be too late: it helps only when the replica reaches the timestamps that had it.

## Not reached

- The 881 ms coincide with the urgent checkpoint and the start of the restore. They were not profiled.
- The restore still grows with the history, presumably by the rows that the join keeps of `postings`: 23 s to 41 s for 1.8 times as
  much. A lookup may need any of them, so they must be stored by bucket and fetched on demand, or kept on the worker's disk. Neither is built.
- A restarted worker still gives up its first checkpoint within a second and waits for a new one: 3 s, and 23 s when that was 1.5 GB.
  Its former process had acknowledged the messages. Retaining them always would cost every healthy second, and lengthen the replay.

## With cached runs, retained messages and earlier checkpoints

The last two of those are since built. [replay-speed.md](replay-speed.md) has the options that did not help. Each row is one restart of
everything, from the start of the processes, and includes the engine's other changes in between.

| Change | History | Checkpoint age | Restore begins | Restore ends | Fresh |
|---|---|---|---|---|---|
| None | 1,000 s | 4 s | 5 s | 24 s | 37 s |
| Runs cached on the worker's disk, but read cold | 150 s | 13 s | 7 s | 16 s | 50 s |
| Those reads fixed; the restore starts from a hint on the disk, before the election | 200 s | 11 s | 2.8 s | 8 s | 25 s |
| Checkpoints by replay time | 2,200 s | 2 s | 2.2 s | 8 s | 17.5 s |
| The same | 2,900 s | 3 s | 1.8 s | 7 s | 20.2 s |
| The same, on a later build | 3,200 s | 5 s | 2.4 s | 12 s | 24.6 s |

The hint's own gain is the 2 to 5 s from a worker's start to the first leader. The slower restore of the last row was not profiled. One more
restart, with less inlining, followed a power loss and took 15.4 s; only the sequencers' disks lost their unsynced writes in it.

After 50 minutes of history a worker used 1.8 to 2.4 cores and 14 to 18 GB, a log node 0.1 cores and 15 GB of disk, and the leader 0.3 cores.

Still not reached:

- A worker with an empty disk restores in 9 s, but then gains only 0.2 s each second. Presumably it reads offloaded runs from the log nodes, as its cache
  does not fill while it is behind. When its peer was paused 30 s after it had caught up, p99 was 708 ms.
- A lost group also works off the input that was accepted meanwhile, at twice real time on cold JVMs.
- While one replica serves alone, nothing masks its stalls: p99 is 220 to 400 ms. The slack and the reduced checkpoint rate therefore remain.

## A run that gave no result

A last run of 23 minutes on 8a72650 never started. The sequencers were restarted with an empty data directory by mistake and began
a new history. The log nodes that were inspected halted with "this node's state belongs to another cluster", as designed, and the
load generator exited because its tables did not exist. The cluster idled for 24 minutes. Check the first report line of a long run.
