# Checkpoints of time windows

## Problem

A review of the design found the treasury's 60 s window written in full at every checkpoint: 18 of 61 MB. The optimizer drops unused columns with a
`Combine`, which disabled the `CrossingLog`. The rows then went to a `LOCAL` table, whose restore adds rows up and so has no increments.

The log needs equal unconsolidated input on both replicas, since either writes the next increment. The review blamed the combine's bypass counter. That
was a wrong guess: a combine before a temporal filter is never hashed. Its only unequal step was the merging of adjacent rows, which depends on their order.

## Options

`CheckpointBenchmark write DIRECTORY 0.1 2 10`, with a checkpoint every 15 s; means of the last 8. The sizes repeat exactly. Bit-packed blocks had
shrunk both figures of the review before this work began.

| Variant | Window | Whole checkpoint | State in memory |
|---|---|---|---|
| Before | 6.7 MB | 31.4 MB | 2,030 MB |
| 1. A combine without measures over a keyless table merges nothing, and allows the log | | 30.0 MB | 1,918 MB |
| 2. Also one entry for each step and 32 ms of crossings, instead of each millisecond | | 30.1 MB | 1,907 MB |
| 3. Also bit-packed entries (chosen) | 3.3 MB | 27.9 MB | 1,902 MB |

- We expected variant 1 to remove three quarters of the window's bytes. It gained little, because its entries were about twice as large as the bit-packed
  columns of the indexed rows, and a chain is rewritten once its increments outweigh its base.
- Variant 2 gained nothing by itself. It gives the entries enough rows for bit packing. An entry is taken at its first crossing, and rows that are not due are logged again.
- With variant 3, an increment has 1.9 MB, and every fourth checkpoint rewrites 7.5 MB. So each row is written twice whatever the interval, where it was written 60 s / interval times:
  4 here, and 6 at the default.
- The median step in an interval took at best 3.3 ms before and 3.2 ms with variant 2, on a machine too busy for a finer comparison.

Not built: the pending rows as append-only runs keyed by their crossing. It would save the rewrite, 1.4 MB of 28, but each row would be read back from the disk within a minute.

## What remains

Rows of unhashed input are still `LOCAL` if they cross in more than an hour, come from a keyed table without its key, or arrive in a step of over 8 MB.
Increments that hold differences of the counters would cover all of these.
