# State beyond memory: file-backed pages under the same addresses

## Problem

A worker must keep serving when its state outgrows its memory, at no cost while it fits.

## Options

| Option | For | Against |
|---|---|---|
| A write-back cache over immutable sorted runs | Sequential writes; the runs double as checkpoints | A second lookup path in every operator, merges, and eviction policy on the hot path |
| Map extents beyond the budget from a file (chosen) | No operator knows; the kernel's page cache finds the hot pages | A 4 KB read and write for each cold update; the budget does not cap the page cache |

Only the second was built.

## Numbers

One table of 20M rows of 8 words (1.5 GB) with a budget of 200 MB, uniform updates, one thread, on a shared virtual disk.
"Cold" means that the file's pages were dropped from the page cache first.

| Case | Microseconds per update |
|---|---|
| Cold, one key at a time | 173-250 |
| Cold, with `madvise(MADV_WILLNEED)` for each block of 256 keys | 24-29 |
| Cached, with read-ahead always on | 1.9 |
| Cached, with read-ahead only after a timed load has waited for the disk (chosen) | 0.17-0.23 |

Read-ahead on every block was the first version. Its two system calls a row cost ten times the update itself whenever
the page cache held the file, which is the usual case just above the budget.

## The treasury workload

Scale 1, about 15 GB of state, on one worker with 6 shards and a budget of 1.5 GB, on an 8-core virtual machine that also
ran one log node, one sequencer, one gateway and the load generator. Single runs.

| Page cache | Worker's memory in all | Offered transactions/s | Result |
|---|---|---|---|
| Holds the file | 16.7 GB | 30,000, with settlements | Sustained; visible p99 361 ms between settlements, 946 ms at most |
| Squeezed by another process | 4.7 GB | 3,000 | Sustained; lag at most 211 ms in 27 of 30 seconds, and one spike of 1.9 s |
| Squeezed by another process | 5.3 GB | 8,000 | Not sustained: 55,000 reads and 28,000 writes a second, 68% of the CPU in the kernel |

So the goal of 30,000 transactions/s with state of four times the memory is missed on one worker, by a factor of 4 to 10.
Each leg of a transfer probes about three large tables at random, at one or two reads and one write each, and half of the
shards' time goes into `madvise`, which allocates and reclaims page cache. We have not measured how this scales over
several workers and disks. The next steps would be direct, asynchronous reads of single rows in place of the page cache,
and a log of changed rows in place of 4 KB write-backs.

At first, whatever was allocated after the budget ran out went to the file, indexes included. Loading scale 1 then dirtied
a random index page for each insert, and took 209 s at 430 MB/s of write-back. Indexes now displace rows, so that an insert
only appends. The two squeezed runs have that change; its own gain on the load was not measured.
