# Verifying spilled pages

## Problem

State beyond the budget was a mapped file, so the kernel read it and nothing could check it. With `memory-budget=16MB`, 1,500,000 rows
and one flipped bit in one worker's file, 4 of 8 strict sums were wrong in 0.1.0. Log nodes and sequencers already verify a CRC-32C on
every block and frame that they read.

## Options

| Option | Verdict |
|---|---|
| A checksum word in each row | Misses indexes, undo logs and links, and costs memory and time while nothing spills. Not built. |
| Verify when a row enters the row cache | Scans, index probes and a full cache bypass it. Not built. |
| Verify a page once, then use the mapping | The kernel may evict it and read it again. Not built. |
| Translate addresses in `Memory` to verified frames (chosen) | Covers every byte of every structure, and no structure knows. |

The checksums stay in memory (0.1% of the spilled size), so they also catch a lost write. Word accesses go through a `MutableCallSite`
whose target is the bare `Unsafe` method until the process first spills a page that is accessed by words. A worker whose state fits
therefore runs the same instructions as before. Immutable data (chunk logs, packed join rows) is only copied, and so spills without that
switch. That half is what immutable runs would keep: checksummed blocks behind a frame cache.

## Cost

Single runs on a shared 32-core machine with a load average of 45 to 65, with the file in the page cache.

| | 0.1.0 | Frames by `pread` (chosen) | Frames copied from the mapping |
|---|---|---|---|
| COPY of 1,500,000 rows, 16 MB budget | 1.1 s | 12.1 s | 7.7 s |
| `sum` over them | 0.5 s | 2.8 s | 1.6 s |
| Treasury load, scale 0.05, 100 MB budget | 14 s | 38 s | |
| Then 5,000 transactions/s: p50, p99, cores | 60 ms, 288 ms, 4.2 | 59 ms, 217 ms, 4.8 | |

COPY is not comparable: 0.1.0 acknowledged it before applying it, which took another 1.8 s, and it now checks for duplicate keys first.
A scan goes in hash order, so each row is a miss of 4 KB, at about 3.7 us.

## Wrong guesses

- **Copying from the mapping would remove most of the cost.** It removed 40%. A truncated file then raised an `InternalError` that a
  handler around the copy did not catch, and both workers halted. It was reverted.

## Not solved

- Smaller frames, or scans in row order, would cut the cost of a miss.
- A restore still rebuilds cold data, into the spill file.
