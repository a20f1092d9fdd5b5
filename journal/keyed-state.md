# Keyed state: a hash index over dense rows

## Problem

Every transfer updates a few rows among tens of millions, so state access is cache misses. The same structure must grow
without a pause, serve as a multimap, be checkpointed while it changes, be readable in the past, and spill to disk.

What a miss costs on our AMD EPYC virtual machines, with transparent huge pages:

| Array | Each load waits for the last | 256 independent loads |
|---|---|---|
| 16 MB | 166 ns | 7 ns |
| 4 GB | 339 ns | 13 ns |

The first touch of a fresh 2 MB page takes 5 to 16 ms there, because the host supplies memory lazily; a page that the
guest has used before takes 0.15 ms.

## Options

We compared two layouts on paper and built the second.

| | Rows inside an open-addressed table | Index of (hash, row id), and dense rows |
|---|---|---|
| Misses per lookup | 1 in theory; about 3 cache lines for a 64-byte row at 70% load | 2 |
| Bytes for an 8-column row | about 100 | 80.6, measured |
| Growth | moves rows | moves 8-byte slots |
| Row identity | changes with growth | stable |

Stable ids decided it. With them a multimap is a linked list, a checkpoint's dirty set is a bitmap, an undo entry is one
word, and an insert beyond memory is an append. The price is speed on narrow rows: a bare one-miss table of this kind
reaches about 25 ns an update at 40M keys, and this one takes 68 to 92 ns with checkpoint tracking on.

## What each change gained

`StateBenchmark 40000000 2`, nanoseconds per batched update, on a shared, busy machine; single runs.

| Change | Before | After |
|---|---|---|
| Batched probes instead of one key at a time (first version) | 388 | 184 |
| Compute addresses first and load them in a loop that does nothing else; search 4 slots without branches; prefetch the dirty bit | 184 | 92 |
| Background threads take the first touch of huge pages (with the undo log on, less the line above's gain) | 101 extra | 6 extra |

Lookups alone, in a table of 4M rows, by key width; two runs side by side.

| Version | 1 word | 2 words | 4 words |
|---|---|---|---|
| Keys compared row by row, `MemorySegment` | 39-42 | 41-44 | 59-60 |
| Keys compared column by column, `MemorySegment` | 37-57 | 39-54 | 46-69 |
| Keys compared column by column, `Unsafe` | 30-33 | 27-29 | 37-38 |

## Wrong guesses

- **A constant, unbounded `MemorySegment` is as fast as `Unsafe`.** It is for sequential access. For random addresses the
  bounds check stays, and the longer loop body leaves fewer misses in the reorder buffer.
- **The dirty bitmap is small enough to be cached.** At 5 MB it was not, and testing it inside `set` serialized the
  misses that the probe had overlapped: 22% of the update profile.
- **Column-wise comparison would gain by itself.** With `MemorySegment` the gain was within the noise.
- **An index can always stay in memory.** At 16 bytes of about 60 a row, it alone fills a machine that holds four times
  its memory, so index partitions spill too.

## Not done

- Cells narrower than a word would about halve the wide tables, but operators' generated code reads words by address.
- Undo entries of variable length: on the treasury workload at 10 ms timestamps they would take 112 bytes a transaction
  instead of 190, which is 1.5 GB at the peak, but lookups scan them and would have to parse each.

## Sliding windows

A temporal filter first kept each waiting row in a table with two indexes. Rows that wait less than an hour are now one
encoded value for each timestamp at which they cross. At scale 0.1 the operator went from 379 to 108 ns a row and from
132 to 8 MB, and checkpoints no longer rewrite all of it.

## Interned values

The value pool first kept one byte array per value. With 8M customer names a full collection took 238 to 291 ms; with the
short values of each 16,384 packed into one array it takes 42 to 46 ms, and a value takes 76 bytes of heap instead of 86.
The first 65,536 values of a pool stay separate, because reading a packed value copies it.

## Block size

Loading both ends of a row in one loop instead of two gained 3 to 10% on a table of 12M rows. Blocks of 512 keys instead
of 256 gained nothing.

## The prefetch instruction

Java cannot emit one, so batches were prefetched by a loop of loads. A C program measured the alternatives, in nanoseconds per
random cache line in batches of 256, with huge pages; two runs on a busy machine.

| Array | A loop of loads | Two loads of each line | Prefetch instructions, then the loads | A load inside a loop of 16 more operations |
|---|---|---|---|---|
| 32 MB | 9, 12 | 12, 20 | 5, 6 | 35, 54 |
| 256 MB | 13, 15 | 14, 23 | 7, 8 | 54, 58 |
| 2 GB | 11, 18 | 25, 29 | 9, 11 | 61, 86 |

A waiting load holds the load queue, so loading both ends of a row cost double even within one line. Commit 08a636f therefore
called 53 bytes of x86-64 machine code as a critical foreign function. Together with windows of slots that are aligned to one line,
and hashing of handles without branches, that shortened a treasury step by 7% ([operator-execution.md](operator-execution.md)).
The machine code was removed again: the engine is Java, and it needed executable memory and a second implementation for other
platforms. `Prefetcher` uses the loop of loads.

At 4 GB a line costs 15 to 20 ns even so, and its neighbor is then free, which suggests that page walks are the limit. Overlapping one
batch's prefetches with the previous batch's work gained nothing. Rows inside the hash table were not built: the slots' misses
are 3% to 6% of a treasury step, and checkpoints, undo entries and spilling all rest on stable row ids.

A table whose key is one integer below 65,536 also remembers its lookups in an array. That took a join with the branches from 25
to 8 ns per row.
