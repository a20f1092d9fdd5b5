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
