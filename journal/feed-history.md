# Encoding and compressing feed history

## Problem

Sealing a chunk of 4 MB held the event loop, and with it a step's output, for 5 to 50 ms. At the peak, three copies of the history were 7 of the 19 disk bytes for each input byte.
[General compression](feed-selection.md#the-size-of-history) gains at most 30%.

A sample of 59 MB and 8.1 million weighted rows from a cluster at scale 1 shows why. An update stores its whole old row, which an
earlier update wrote as an old row plus a difference, so no bytes repeat.

| Views | Share of the bytes | Bytes for a row | Retractions of a row that the sample inserted |
|---|---|---|---|
| `branch_flow_*` | 23% | 9.8 | 74% |
| `customer_balance` | 21% | 5.4 | 11% |
| `branch_balance*` | 19% | 6.1 | 78% |
| One `exposure_*`, which has names | 1.4% | 16.2 | 84% |
| All | | 7.2 | 54% |

The floor for a repeated update is about 4 bytes: 14 bits say which row, and 18 bits the amount. An update took 15.

## Options

| Option | Verdict |
|---|---|
| Store only the views that have subscribers | A cursor can be any commit's timestamp, for any view. |
| Recompute history from a checkpoint | A second copy of the whole state for one old cursor. |
| Two copies, or 2+1 erasure coding | A third or a half less, but history cannot be replaced and would no longer survive two lost disks. Not built. |
| Drop the old values | A reader would need the view's contents at its cursor. |
| Refer to rows earlier in the chunk, with Golomb codes | A prototype reached 67% in chunks of 4 MB and 50% in chunks of 27 MB, for 0.17 cores. It took 1,260 lines, depends on the format of deltas, and gave wrong answers in 6 of 1,000 simulation seeds before a fix. |
| **Zstandard at level 1, for each view's block** | Chosen. It takes 40 lines, and a reader still fetches only its views. |

## Result

One thread encodes each chunk, and compresses it only for its upload, so the recent history in memory stays uncompressed. A reader that needs a chunk earlier encodes it itself. Sealing had been 7% of the event loops.

At the peak, those threads take 0.15 to 0.21 cores. The log nodes write 14.0 bytes for each input byte instead of 16.0, which includes the smaller padding of fewer blobs, and 13 with 40 ms between timestamps.
The workers' caches add 2.7 to 5.1. The goal of 8 is missed, and history alone cannot reach it: input takes 3, and in a small run the checkpoints were as large as the history.
