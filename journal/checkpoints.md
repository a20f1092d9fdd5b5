# Checkpoints: logical rows, copied on write

## Problem

A checkpoint must not pause a shard, must be small at 600,000 scattered updates a second, and must be usable by the other
replica and by another number of shards. Recovery must not grow with the history of an append-only table.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Pages or rows | Rows, with a dirty bit each | Uniform updates dirty every page within seconds, and replicas' pages differ. |
| Consistency | Copy a row before its first change | A bit test per write, and no fork or second copy of the state. |
| Deletes | The keys of rows that existed at the last checkpoint | If they outnumber the remaining rows, the table is written in full instead. |
| Chain | Write everything again once the increments outweigh the base | A restore reads at most about twice the state. |
| Append-only tables | Parts that later checkpoints keep referring to | Otherwise each full checkpoint rewrites all history. |
| Their restore | After the first step, in the background | Steps rarely read old chunks; the stage that does waits for them. |

The first version also ended a chain after 16 checkpoints. That rewrote all state every four minutes on a nearly idle
cluster, for no gain in restore time, so the limit is now 256.

## Numbers

`StateBenchmark 40000000 8` on one thread of an otherwise idle 8-core virtual machine: 3.2 GB in memory.

| | |
|---|---|
| Full checkpoint | 878 MB in 1.5 s; slices of 0.19 ms at p50 and 0.49 ms at p99 |
| Restore of the full checkpoint and an increment of 503 MB | 10.2 s |

With a Java heap that was still growing, the same slices took 8 ms at p99: the time went into first touches of the heap's
huge pages, not into the checkpoint.

Sizing each index before the load, and not searching for keys while every key is new, took the restore of
`StateBenchmark 40000000 2` from 7.9 to 3.7 s. For the treasury workload at scale 1, on 6 or 7 shards, restores took 24
and 34 s before and 18 to 24 s after, while other changes also landed. A tenth of the worker's CPU time was the prefault
threads alone: on these machines fresh memory arrives at about 250 MB/s a thread.

Starting a checkpoint is not free. On a shard with a quarter of scale 1, on a busy machine, the first two starts took 34 and 51 ms and
later ones 7 ms, and the next two steps took about twice their usual 7 ms, because the hot rows are all copied at once.
