# The format of exchanged rows

The figures are from a prototype that predates the seal; its format was adopted unchanged.

## Problem

With 2 groups of 8-core workers at 300,000 transactions/s, a step took 26 ms, half of it in exchanges. Earlier measurements had said
to count messages, not bytes. A plain TCP exchange between two idle machines said otherwise:

| Bytes each way | 100 | 50 KB | 100 KB | 200 KB | 400 KB | 1 MB |
|---|---|---|---|---|---|---|
| ms, with a final one-byte exchange; two pairs of machines | 2.4, 3.1 | 2.7, 4.2 | 3.5, 4.8 | 5.7, 7.7 | 7.3, 13.9 | 20, 34 |

That is 1.2 to 1.6 ms for a hop and 17 to 31 us for each KB. BBR's pacing was the first suspect, but Reno gave the same times.

## Where the bytes were

The treasury exchanged 17.5 rows for each transaction. Their values need about 90 bytes, which is the roofline. They took 272 bytes on 16 shards,
with 9,000 transactions in a step, and 444 on 79 shards, with 30,000. A run for one destination had 2 to 40 rows, and repeated the dictionary of each
text column: a currency took 2.5 to 9 bytes for each row instead of 4 bits.

A profile of a running worker had a flat distribution, and cleared the suspects of the 0.9 cores that [peak-load.md](peak-load.md) left
unexplained, apart from the sizing of cells:

| Part of a worker's CPU | One group of 6 shards | One of two groups |
|---|---|---|
| Stages and deferred operators | 78% | 75% |
| of which exchange operators | 10% | 14% |
| of which sizing their cells | 0.9% | 0.8% |
| of which routing the input | 2.9% | 1.7% |
| of which timing the operators | 0.5% | 0.6% |
| Checkpoint slices | 3.7% | 2.4% |
| Lookups, with their undo logs | 1.2% | 1.2% |
| Parking and waking threads | under 1% | 1.6% |
| The event loop | 5.6% | 12.6% |

Release 0.1.0 was not profiled beside it, so that difference is not fully accounted for.

## Changes

- A shard writes one payload for each neighbor and one for its own process, instead of one for each shard. All exchanges share its dictionary.
- A chunk's columns are packed by bits into one or a few words for each row, before the rows are sorted by destination. Its runs share one format.
- A relay decodes each exchange once, with the destination as a column, instead of once for each destination.
- Only columns that stay out of the dictionary are sized for the heap account.

| 4 workers, scale 0.25, 300,000 transactions/s; one run each, medians of 1,000 steps | Before | After |
|---|---|---|
| Step, on the four workers | 25.2 to 26.1 ms | 19.1 to 20.9 ms |
| Its five exchanges on the first | 0.5, 3.6, 2.0, 3.2, 3.7 ms | 1.0, 2.0, 1.4, 1.5, 2.2 ms |

The exchange operators still take 9% of a compute-only step on 6 shards, so the gain is in bytes and not in CPU.

## Routing consecutive segments as one

Routing the input grew from 5% of a compute-only step on 6 shards to 12% on 24, because each segment's share for each shard has its own headers. An experiment
merged them. In a worker of 6 shards, routing then took 8.5 and 12.1% of the stages, against 11.6 and 8.4% without it, in two
alternating pairs. That shows no gain, so it was removed.

## Not built

- **Passing arrays within a process.** Pooled values would still need translation, and packing and unpacking are about 6% of a step.
- **Sending large payloads from one replica only**, with a request for the other's copy after a delay. That halves the bytes, an estimated 4 ms of a step,
  but no longer hides a pause that is shorter than the delay, such as a young collection.
