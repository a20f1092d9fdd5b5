# Telling a copy of the cluster from the original

**Problem.** A stale copy set a sink's total from 250 back to 100 (W58), and dropped the original's replication slot (R88). Sinks guessed from
heartbeats, advisory locks and a still cursor whether the other cluster was alive. A disconnected original looks dead, so no guess was right.

## Detecting the copy

| Option | Result |
|---|---|
| Pause at every epoch | Sound, but every power loss would need an operator. |
| Refuse to start a copy without a command | Restoring directories is the documented procedure, and reads need no protection. |
| Machine id and path | Misses a restore to the same path. |
| **Those, and the inode number and creation time of a file** | Also finds that. File systems reuse inode numbers, hence the time. The device number is left out, since it can change at a boot. |
| A file that never changes, for that inode | Missed a restore in place ([R160](bugs/R160-restore-in-place-pauses-nothing.md)). Each start now replaces the file. |
| The elected sequencer decides alone | One restored disk would pause the connectors in a third of the full restarts. |
| **Members exchange their origins** | A majority of originals outvotes copies. The restart gate has already heard enough members. |

The decision is a flag of `BeginEpoch`, so it is replicated and replayed. A member saves its identity only once its group is open, so a crash before
that repeats the decision. A restore tool needs only `DirectoryOrigin.COPIED`. A connector stores the incarnation of its `CREATE` or `RESUME`, and is paused while that differs from the
cluster's. Pausing thus writes nothing, and has no interval in which a connector could still run.

## Who owns a sink's tables

A claim is foreign if its incarnation differs or its cursor is not of this history. The second test also covers block-level restores and
copies of released directories, which the sequencers cannot detect.

A `RESUME` must permit one takeover, or two resumed clusters would alternate. A token that the sink consumes needs a write to each system, with a crash between
them. Instead the claim stores the time of the latest `RESUME`, and only a later one replaces it. A wrong clock can delay a takeover, but the tables cannot alternate.

A sink ends another session only after waiting 2 s for its lock, and only if it may replace the owner. Ending it first was rejected: a nearby
original reconnects faster than a distant copy commits its claim.

This deleted the heartbeats, the advisory lock (R87), session names with epochs, `StalledSessions`, and waits of 4 s, 12 s, 15 s and 5 minutes.

**Cost.** One statement for each connector after a restore or a move of all sequencers' directories. Scenarios that expected a restored connector to
continue by itself now expect `paused`, and the same rows after `RESUME`. The earlier incarnation's replication slot is reported instead of dropped.

**Tests.** `RestoredDisksTest`, `ClusterCopyTest`, `RestoredConnectorsIT`.
