# Checkpoints: logical rows, copied on write

## Problem

A checkpoint must not pause a shard, must be small at 600,000 scattered updates a second, and must be usable by the other
replica and by another number of shards. Recovery must grow as little as possible with the history of an append-only table.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Pages or rows | Rows, with a dirty bit each | Uniform updates dirty every page within seconds, and replicas' pages differ. |
| Consistency | Copy a row before its first change | A bit test per write, and no fork or second copy of the state. |
| Deletes | The keys of rows that existed at the last checkpoint | If they outnumber the remaining rows, the table is written in full instead. |
| Updates | Only the changed columns, for base tables | Operators' replicas may hold different rows with the same effect, so their rows stay whole. |
| Chain | One for each large table, written again once the increments outweigh the base | A restore reads at most about twice the state. |
| Abandoned checkpoints | Changes are kept until their checkpoint is confirmed | A full checkpoint is five times an increment, and is needed just when a replica waits for it. |
| Append-only tables | Parts that later checkpoints keep referring to, restored after the first step | Otherwise each full checkpoint rewrites all history, and steps rarely read it. |
| Their joins' state | Packed once it is checkpointed, and restored before the first step | See below. |

The first version also ended a chain after 16 checkpoints. That rewrote all state every four minutes on a nearly idle
cluster, for no gain in restore time.

## Bytes and CPU at the peak

`CheckpointBenchmark write DIRECTORY 1 6 16`: the treasury workload at scale 1 and 300,000 transactions/s, on an 8-core
virtual machine. The first checkpoint has 2,241 MB, of which 2,030 MB are tables whose keys hardly change. An increment:

| Content | Rows | MB with whole rows | MB now |
|---|---|---|---|
| `postings` | 9.5M | 110 | 110 |
| `accounts` | 5.8M | 97 | 47 |
| The join of `postings` with `accounts` | 7.9M | 77 | 77 |
| `customer_balance` | 5.0M | 40 | 40 |
| Everything else | | 90 | 90 |

With one chain for all tables, the increments outweighed the base after seven checkpoints, and everything was written
again: 2.2 GB plus the joins' history. Computed from the sizes above, that is 750 MB or more a checkpoint on average, or
150 MB/s in three copies. With a chain for each table, 16 checkpoints averaged 490 MB, and the largest had 1,050 MB.

An increment took 1.7 to 2.3 thread-seconds on the writing replica, and takes 1.05 to 2.5 since rows are gathered by column
into reused buffers; the profile shows a tenth of the time of the steps. Slices take 0.3 ms at the median. Their p99 is 0.6
to 0.9 ms while the Java heap has its final size and up to 14 ms while it grows, because a part's array then faults in a
huge page. The slowest slice of a checkpoint, with collections, took 7 to 52 ms.

Not done: packing bits instead of bytes and storing sorted keys as differences, which we estimate at 15%; and deriving the
join's rows from `postings` on a restore, which would save a fifth but make the restore slower.

## Restore

Roofline at scale 1: 170M rows at about 40 ns (decoding, a sequential write and one prefetched index miss) and 40M group
links at about 100 ns are 11 thread-seconds, or 2 s on 6 shards. Faulting in 15 GB takes 2 thread-seconds where the
hypervisor has the pages, and 60 where it supplies them at 250 MB/s a thread. The same machine does either from one run to
the next, so page faults decide the spread of all figures here.

`CheckpointBenchmark restore DIRECTORY`, 6 shards on the same machine:

| Version | History | Seconds | User CPU seconds |
|---|---|---|---|
| Insert row by row; 2 threads fault pages and move them with `mremap` | 45 s | 10.6, 15.0, 11.3 | 43, 51, 44 |
| Append full checkpoints in bulk; 16 such threads | 45 s | 19.0, 23.8, 26.5 | 30, 41 |
| The same, faulting pages where they lie | 4 min | 15.3, 8.8, 9.1 | 41, 45 |

Those histories differ, so the first and the final version were also run alternately on one machine, each with 45 s of history
(`write DIRECTORY 1 6 3`). The final one includes the engine's other changes in between.

| Version | Restore, seconds | System CPU seconds | Increments, MB | Their thread-seconds | Their slices' p99, ms |
|---|---|---|---|---|---|
| ad28446 | 10.6, 16.5, 15.3 | 13, 31, 30 | 416, 422, 425 | 1.9, 1.7, 1.6 | 6.1, 5.5, 4.7 |
| 3cf9cba | 7.3, 7.6, 6.8 | 3.2, 3.4, 2.8 | 368, 408, 386 | 1.6, 1.4, 1.3 | 5.9, 1.1, 1.0 |

**The wrong guess was that more fault threads would help.** They made the restore twice as slow, with idle cores. `mmap` and
`mremap` take the address space's write lock, which waits for the faults in progress, of 8 ms each, and then blocks all
others. Regions now come from 1 GB mappings that never change, a restore commits its tables at the start, and the threads
touch pages with an atomic addition of 0, which is safe while the shard writes to them.

Earlier, sizing each index before the load and not searching for keys while every key is new took the restore of one table
of 40M rows from 7.9 to 3.7 s.

## History

The join of `postings` with `accounts` keeps about two rows a transaction, because an account can change its branch. Loading it
lazily does not work: about 900 lookups a second hit random buckets, so the first step of a replay needs some of it and the
first second needs every part. Its cost was mostly memory instead, at 48 bytes a row and as much slack.

Rows that a complete checkpoint holds are now packed by column. The state grows by 190 MB each 15 s at the peak, chunks of
`postings` included; unpacked, the join's rows alone are 380 MB. Packing and the slower lookups take 4% of the steps' time.
A benchmark without checkpoints packs nothing.

A restore still decodes and packs each row, at about 80 ns: 0.6 s on 6 shards for each minute of history at the peak, until
`retention` removes it. Keeping the checkpoint's blocks as they are would leave only the transfer, but each increment would be
a run that every lookup searches until it is merged. That was not built.
