# The sequencers: MicroRaft on one event loop, behind a restart gate

## Problem

Saved input needs a total order that survives the loss of any one disk, a failover within 750 ms, and code that runs in a
deterministic simulation. MicroRaft can be driven by an injected executor and clock, but its store must block on fsync, its
timeouts are whole seconds, and like any Raft it loses committed entries when a member returns with an old disk.

## Decisions

**No blocking fsync.** The store returns at once. Responses wait until the state that they report is durable, and
MicroRaft's flush task runs only at a moment when the whole log is. That also lets the followers commit without the leader's
disk: with a 5 s disk on the leader, a simulated commit still takes under 50 ms.

**Generations instead of a term bump.** The first design of the gate raised the term after a restart so that the leader
would forget the member's acknowledgments. That costs an election for each restart, and with 5 members it misses a leader
that is not among the three who answer. Instead each start claims a generation, every message carries all generations, and
a leader that sees a new one resets that member's match index. Replacing a member then needs no Raft membership change: it
is a claim from another address. The cost is one use of MicroRaft's internal state classes, in `RaftPeers`.

**Retention in uptime.** Fences in timestamps would expire every upload and retry after an outage of 10 minutes. Each
record advances an uptime counter by at most 250 ms, and blob ids carry that counter.

**Accept or refuse, never trim.** The sequencers could skip the part of a retry that is already applied. Then a later line
could apply before the gateway has found that an earlier one has different content, so they refuse the whole entry, and the
gateway compares and submits again.

## Pacing

The first rule kept two timestamps in flight, and issued one every 200 ms regardless while input waited. With steps longer
than 200 ms that built a backlog of seconds. The second issued the next timestamp at 75% of the recent step time, and without
progress only after a stall of 1 s. The workers now choose that moment; see [scale.md](scale.md#pacing). Age of the published timestamp, in a simulation of 6 workers with a 20 ms interval:

| Mean time of a compute task | Two in flight, p50 / p99 | By step time, p50 / p99 |
|---|---|---|
| 1 ms | 25 / 98 ms | 25 / 94 ms |
| 5 ms | 54 / 115 ms | 51 / 118 ms |
| 15 ms | 241 / 381 ms | 172 / 280 ms |
| 40 ms | 4,846 / 8,026 ms | 856 / 1,395 ms |

A size limit for timestamps that follows the measured throughput was rejected on paper: where the fixed cost of a step
exceeds the target, it shrinks the timestamps without end. The limit follows the node count instead.

## Measurements

Three sequencers, three log nodes and one client as processes on a shared 32-core machine; the client writes and submits
75 KB every 5 ms, with a 20 ms interval.

| Case | Time from write to acknowledgment |
|---|---|
| Healthy | p50 15 ms, p99 26 ms |
| A log node paused for 4 s | at most 41 ms |
| The leader paused, twice | at most 374 ms and 389 ms |
| The leader killed, twice | at most 369 ms and 384 ms |

After a minute the leader used 14% of a core and a follower 10%, without the compiler threads. The profile is flat, as 50
timestamps a second leave the code cold. Compiling with C1 only was no better: 18% and 11%. Dropping MicroRaft's empty append
after each commit removes half of the Raft messages; its gain in CPU was not measured.

A restart of the whole cluster spends little time in the protocol. In the simulation, which has no CPU cost, results are fresh 0.9 s
after the last process starts; 1.9 s if the sequencers come last, and 2.9 s with one log node unreachable. For 12 processes at scale
0.01 on a machine with a load average of 80, it took 11 s: 6 s to start the JVMs, 1 s to pass the gate and elect a leader, 3 s to
restore, and 1 s to replay.

## Snapshots

A snapshot holds ten minutes of records: 47 MB with 16 busy producers. All members take it at the same index, on their event loops,
and the first version copied it three times. No benchmark was long enough to show that. Two clusters ran side by side for 11 minutes on
8 cores, at 8,000 transactions/s:

| | Whole state encoded, every 10,000 entries | Pages encoded once, every 3,000 entries |
|---|---|---|
| Slowest transaction at the three snapshots | 540, 1,094, 1,218 ms | None stands out; the run's slowest took 237 ms |
| Leader changes | At the last two snapshots | None |

The producers' index had an entry for each producer and timestamp, which by calculation is 123 MB for 256 producers. It now has one for
each half second.

MicroRaft applies the log only after an election, in one task. After a restart of all members, each new leader was busy with that for
longer than its timeout, so all three took a turn. A member now saves its commit index every 32 entries, and folds the committed entries
into a snapshot before it passes the gate. In one run each, with ten processes starting on 8 cores, the lasting leader was ready 3.2 s
after the first sequencer had started before this change, and 2.8 s after it. No leader was deposed any more, but it still took three terms.

The retained records may take 256 MB, and an entry takes about 20 bytes. By calculation, more than 21,000 entries a second would fill that
within the ten minutes for which retries must be answered, and all input would then wait for old records to expire. A token bucket now
spreads that wait over the timestamps, so that producers merge their segments. The stall itself was not reproduced: 256 producers ran for
290 s without the bucket, at p50 96 ms and p99 776 ms. With it they ran at 127 and 419 ms on 24 cores. Two runs on 8 overloaded cores had
stalls of 4 s. In the one that recorded the retained bytes, the bucket was never empty; their cause was not found.

## Failures

- **An unreachable floor.** Two members restarted and took their floor from the third's uncommitted entries. Its file was
  then corrupted, and nobody could ever be elected. The gate now probes until the member has caught up. One seed in 2,000.
- **MicroRaft ignores the term of a refused pre-vote.** The member with the longest log stayed at term 4 while the others
  were at 6, and each side refused the other forever. One seed in 10,000.
- **A former leader still serves snapshot chunks,** on which a follower without a leader throws. MicroRaft only logs that,
  so it was found by reading the log of passing seeds.
- **Split votes.** Followers that start together also time out together, and granted each other's pre-votes. An unrelated change moved
  one seed of the failover test to 851 ms. A member now ignores the grants of its current round once a member with a longer log, or an
  equal log and a lower index, has asked too. Over 1,000 seeds with 3 members, p90 went from 564 to 353 ms and the slowest from 852 to 403 ms;
  with 5 members from 553 to 401 ms and from 755 to 552 ms.
- **Elections every second** on a machine with a load average of 80. The timeout now doubles with each election beyond the
  third in 30 s.
