# Worker recovery and rescaling

## How a replica catches up

A restored replica needs the exchange messages since its checkpoint. Keeping them all costs memory or disk in every healthy
second. Instead senders keep a message until both replicas of the destination have acknowledged it, up to a budget. That is next
to nothing while healthy, and the same sliding window repairs losses and feeds a paused replica. The price is that a restarted
replica usually waits for one fresh incremental checkpoint, 3-4 s at the peak load. If a whole group was lost, everyone went back
to the checkpoint. Acknowledged messages are now kept until a checkpoint covers them, in a sixteenth of the heap and never on disk, and
those two paths remain only for a load that exceeds that.

## One replica or two

Scale 0.05, two groups of one shard, one worker paused for 5 s; single runs on an overloaded machine.

| Replicas | Worker cores | Visible p99 | Longest stall |
|---|---|---|---|
| 2 | 1.64 | 121 ms | 176 ms |
| 1 | 0.94 | 5,386 ms | 5,305 ms |

Two is the default, and one is `--replicas 1`. One active replica with a standby that does not compute was not built; such a
standby is a spare, which needs a restore of 12-15 s at scale 1 before it starts to catch up.

## The timestamp interval

The same load and machine, without a fault. The tails are mostly that machine's noise.

| Interval | Worker cores | Visible p50 | Visible p99 |
|---|---|---|---|
| 10 ms | 2.25 | 79 ms | 224 ms |
| 20 ms (default) | 1.66 | 41 ms | 113 ms |
| 50 ms | 1.31 | 56 ms | 99 ms |

## What failed at scale 1

- **Checkpoint slices between steps.** Shard threads were only 43% busy, but all their idle time was at the barriers within a
  step, and slices queued behind reads. One checkpoint of 850 MB took 144 s. With slices between stages too, increments of
  230 MB take 2.5 s, which is the rate limit.
- **Catching up at the live pace.** Pacing runs steps back to back, and a replica that is behind repeats the same steps at the
  same speed: its lag grew from 39 s to 43 s. With slack between timestamps during a recovery, a lag of 14 s was gone in 26 s.
  The slack then kept a simulated straggler afloat for ever, so a worker that does not stay caught up counts as one.
- **Reads at old timestamps.** A lookup scans the undo entries after its timestamp, so a backlog made each one slower and never
  cleared: a whole core in each worker, at a third of the peak load. Stale first pages are now refused, repeated requests share
  an answer, and the scan has a bit filter.
- **An abandoned checkpoint** makes the next one full: 1.6 GB and 22 s instead of 230 MB and 3 s. It is now written at three
  times the rate. Changes are now tracked across an abandoned mark; see checkpoints.md.
- **G1.** Gateways paused for 29 ms at the median and up to 210 ms, and four shards a worker did not finish a run. A local
  cluster with cores to spare uses ZGC and six shards; the two changes were not measured separately.

With the data directory in memory, visible p99 at the peak is 120 ms on 11.8 cores; on the one shared disk it is 665-2,548 ms.
The next things to try are separate disks for live and bulk blobs, and a smaller feed history. LZ4 left 51-93% of six sampled
bulk files, so compression alone is not enough.

## A restart of everything

`bench --fault kill:all` measures from the restart until a subscriber has a timestamp under a second old. At scale 0.1 and 150,000
transactions/s, with all nodes on an 8-core machine and a checkpoint that was 5.4 s old:

| Phase | Ends after | Bound |
|---|---|---|
| Processes start, the sequencers elect a leader | 4.2 s | JVM start |
| Restore | 9.7 s | Cold code, at this size |
| Replay | 17.7 s | The first step takes 1 s, the next 2 s of log take 3.2 s, and later ones about as long as they did live |
| Timestamps catch up, with the producers' backlog | 22.2 s | Steps of 2 s with a full load of input |

Replay is hardly faster than the live run, because it repeats the same small steps with the same barriers. So each second of
checkpoint age costs about a second.

| Change | Result |
|---|---|
| Twice the JIT compiler threads | Nothing: 4 s of log were replayed after 7.1 and 6.8 s, against 7.0 and 6.6 s. |
| Lower compilation thresholds | 6.0 s in one run, which is within the noise; not kept. |
| A checkpoint every 10 s instead of 15 s | Kept. It takes up to 5 s off the replay. At scale 1 and 150,000 transactions/s, alternately, the worker used 2.03, 2.02 and 2.00 cores against 1.99, 1.94 and 2.00, and visible p99 was 67, 65 and 83 ms against 85, 62 and 79 ms. |
| Replay many timestamps as one step | Not built. The feed history after the checkpoint would have to be durable, and limits that apply to one timestamp would fail views that had not failed. |

## Rescaling

Moving shards one at a time needs a fixed shard count or a protocol for splitting them. A second layout that restores by hash
range and replays the log needs neither, as its output is the same function of the log. It costs twice the memory and CPU until
it has caught up; at first it also waited 65 s for its undo logs to fill (see [as-of-after-restore.md](as-of-after-restore.md)). Checkpoints pause meanwhile, so that all its replicas start from the same one. Random faults showed that this
kept a stale replica waiting for minutes, so a stale replica now aborts the change. On real processes at scale 0.05, growing
from one group to two and shrinking again stalled publication for at most 304 ms.

A backfill ends at a timestamp that depends on the shard count, so only one layout may apply a catalog change. The first fence
was one serving group whose replicas had all confirmed the pending layout, which fails if every group has a dead member. Now
each catalog change records the topology version at its commit, and a replica waits until it knows that version. For the same
reason a rollback with too few workers keeps the shard count and merges groups, instead of rescaling. The first
version never undid that before a rescaling: five workers with too small a heap died in turn, the groups were merged onto
one, and restarting all five restored everything on that one again. Groups that are still restoring are now split at once.

## Views that exhaust the heap

On a local cluster with heaps of 1 GB, a self-join of 40,000 rows and `repeat(text, 4000)` over 100,000 rows each killed all
workers within the deterministic limits. Every replay did so again, and a `DROP` did not help, because it comes later in the log.

| Option | Verdict |
|---|---|
| Lower deterministic limits | Heaps range from 256 MB to many GB, so a constant either refuses valid views or protects nothing. |
| Fail the operator when the local heap is full | The replicas would disagree. |
| Abandon the timestamp, agree on the failure through the coordinator, and roll back | Chosen. It costs one recovery. Allocations are attributed to operators only after a step has allocated 16 MB. |
| After a `DROP` that the workers do not reach, replay without the view | Also built, for what the first cannot attribute: slow growth, and steps that never end. |

The first version failed every operator that only the named views used, and counted a replay as no progress. `lockstep verify`
then saw a healthy 10 s replay with a pending `DROP` fail two later views, which had inherited a failed scan. Now the heap guard
names one operator, and a `DROP` only those that no remaining view uses in any recent plan.

Checking between chunks missed `repeat(text, 100000)`, where one chunk is 2.5 GB, so the value pool also reports large values.
