# Compressing feed history

## Problem

At the peak, one copy of the history took 34 MB/s, against 14 MB/s of input. Three copies were 7 of the 19 disk bytes for each
input byte. [LZ4 and Zstandard](feed-selection.md#the-size-of-history) had gained only 19% and 30%.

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
| **Refer to rows earlier in the same chunk** | Chosen. It needs no keys or schema, and each chunk is still read by itself. |

Numbers get Golomb codes, because amounts have a long tail that fixed widths pay for in every row. The 45 s in memory stay plain,
so only the replica that uploads pays, on a thread of its own, and a reconnection storm decompresses nothing.

## Results

| Plain bytes in a chunk | Size of the sample |
|---|---|
| 4 MB, the former chunk size | 67% |
| 13 MB | 54% |
| 27 MB | 50% |
| 55 MB | 48% |

The sample has timestamps about 100 ms apart. Closer ones add only repeated updates: at scale 0.5 and 300,000 transactions/s, a log
node received 11 MB/s of history.

Wrong guess: that this would cost 20 ns for a row. The first version took 50 to 60 ns, 40% of it in the dictionary's cache misses.
Buckets of one word and a prefetching pass gave 33 to 36 ns in the best passes and 60 to 70 in the worst, on a shared host, so that
gain is not established. On the cluster the thread uses about 0.17 cores. Decompression costs about the same for a row.

## What went wrong

- The outcomes of conditional writes travel as a view but are not rows. The simulation failed at once; they stay plain.
- Stored and unsaved chunks were one list before. With two lists, a group that inherited no chunks in a split skipped its unsaved ones,
  which gave wrong answers in 6 of 1,000 simulation seeds. A read now fails unless its chunks begin at the cursor, or where the group's history does.
- A page stopped after one stored chunk, however small.
- Chunks were sealed once they exceeded 4 MB, so each took two 4 MB regions of an 8 GB heap. They now end just below.
