# State beyond memory: file-backed pages under a row cache

## Problem

A worker must keep serving when its state outgrows its memory, at no cost while it fits. The goal is state of four times the
memory at 30,000 transactions/s.

Roofline: half of the legs of a transfer pick an account uniformly, and a cache of a few million rows holds about three
quarters of the others. So about 1.4 legs a transaction miss, each on three rows (`accounts`, its index by customer columns,
and `customer_balance`): 4 reads a transaction if the three hash indexes are in memory and updates cause no random writes. Our
virtual disks give 60,000 to 90,000 random reads a second, which is 15,000 to 22,000 transactions/s a disk. The goal needs
several workers.

## Options

| Option | For | Against |
|---|---|---|
| A write-back cache over immutable sorted runs | Sequential writes; the runs double as checkpoints | A second lookup path in every operator, and merges. Not built. |
| Map extents beyond the budget from a file (first version) | No operator knows; the page cache finds the hot pages | A 4 KB read and write for each cold update |
| The same, with a cache of single rows in front (chosen) | Every row still has an address, so a full cache or a scan needs no special case | A hash lookup for each access to a spilled table |

The first version held 3,000 transactions/s on 6 shards with 15 GB in 5 GB, but not 8,000, where it made 55,000 reads and
28,000 writes a second and spent 68% of the CPU in the kernel.

## Decisions

- **Rows that are looked up move to a cache**, of a sixth of the budget. All cached rows of 32,768 consecutive ids are evicted
  together, oldest segment first, so write-back is sequential. There are no reference bits: a hot row costs one more read every
  few minutes. Incremental checkpoints find their rows in the cache.
- **Pages are placed by accesses.** "Indexes before rows" gave a third of the budget to an index that is probed 100 times a
  second. Each structure now counts its batched accesses, and the pages with the most per page stay in memory.
- **Misses are read directly** with Linux's asynchronous I/O, once more than twice the budget has spilled and the page cache
  lacks most sampled pages.

Microseconds of CPU for a random 4 KB read in blocks of 256, on a one-core virtual machine:

| Method | Idle host | Later, with a busy host and little free memory |
|---|---|---|
| `madvise(MADV_WILLNEED)` for each page | 12 | 22-24 |
| One `process_madvise` | 4.2 | 19-27 |
| Buffered `io_submit` with `RWF_NOWAIT` | | 15-16 |
| Direct `io_submit` | 3.6 | 4.8 |

## One shard

`SpillBenchmark DIRECTORY 1 1900 7500 300`: scale 1 (13.1 GB) on a one-core machine with 4 GB, without checkpoints. Single runs;
the ranges cover intervals of 10 s.

| Misses are read | Transactions/s while the cache fills | Once it evicts | Restore |
|---|---|---|---|
| Through the page cache | 4,200-5,100 | 3,400-3,800 | 92 s |
| Directly | 7,900-10,500 | 5,200-7,200 | 156 s, before the fixes below |

## A cluster

Scale 5 on five 4-core workers with 2 shards and 13.7 GB of state each, one replica, 30,000 transactions/s with settlements and
500 subscribers. Another process held the rest of each machine's memory after the load. Single runs.

| Budget | Heap | Memory in all | Result |
|---|---|---|---|
| 13 GB | 1.6 GB | 16 GB | Sustained for 30 s; visible p99 368 ms |
| 1.15 GB | 1.7 GB | 3.4 GB | Thrashed in the warm-up, with 23 to 65 MB of page cache for the index pages and the JVM's own files |
| 1.15 GB | 1.7 GB | 4.6 GB | Not sustained: about 24,000 transactions/s accepted, and the lag grew from 12 to 46 s in 83 s |

So the goal is missed. The last run started with the backlog of the one before. Its shards spent 23 to 34% of their time
starting page-cache reads of rows, 9 to 21% those of index slots, and only 10 to 17% in direct reads, and each worker wrote 50 MB/s.
We infer that the cache was full: a step evicted at most 16 segments, and with steps of a second that is less than it admitted,
so updates went to the pages again. The limit is gone, but the run was not repeated. Besides, the three indexes take about 1.7 GB,
twice what that budget leaves them.

The load took 256 s in memory, and about 400 s with the small budget while the page cache held the file and write-back was
deferred. Two attempts to restore that cluster within the small budget ended when a heap overflowed.

## Wrong guesses

- **One system call for a block would be enough.** The first microbenchmark said so. In the engine a third of the time went
  into notifying the virtual disk, once for each range, and the rest into filling and reclaiming pages.
- **Timing a few loads tells whether the disk is needed.** It did for read-ahead, where an error is cheap. It also took minor
  faults for reads, and a direct read of a dirty cached page writes it first, which all but stopped a load. `mincore` replaced it.
- **Two page moves a step are enough.** A restore then built an index in the file. The limit now grows with the misses.
- **The budget is most of a worker's memory.** With 8M interned names, six bitmaps a table and the history buffers, the Java heap
  holds 1.0 to 1.4 GB at scale 1. Workers with heaps of 1.15 GB and, during the load, 1.6 GB ran out of it.

## Not solved

- **A bulk load beyond memory.** It inserts into four indexes at random, which together exceed the budget, and index pages have no
  cache of entries. Scale 1 on the 4 GB machine had spilled 7.5 of 12 GB after 25 minutes, before direct reads. Buffering inserts
  by partition would make them sequential.
- **Interned values and bitmaps do not spill**, and take the memory that the hash indexes need.
- **Eviction reads every page that has a cached row**, because only a comparison tells whether the row changed.
