# One memory account on a worker

## Problem

Interned values were on the Java heap, outside the budget. With 1 GB heaps, 0.1.0 acknowledged an `UPDATE` that computes 2 GB and a COPY
of 900,000 texts of 1 KB, and each killed both workers. The log kept the transaction, so each restart did too.

## What grew with the input

| Holder | Now |
|---|---|
| Pool entries, index and values | `PoolMemory`: native blocks that spill for a shard, arrays for short-lived pools |
| The pool's list of sweep candidates | A bitmap for each page |
| A timestamp's input, and its copies in outboxes and messages | Routed in parts of 16 MB for each group, and parked in spillable blocks |
| The overlay of a SQL write's vote, expiry queues, the undo log's handle lists | Under the budget |
| Rows that an open checkpoint copies before an update | Encoded into spillable blocks |
| A chunk, checkpoint block or packed block of 1,024 long texts | Cut by bytes |
| Accumulators, payloads, deltas, sorted caches | Counted in `HeapLedger`; the largest operator fails |
| A backfill or fan-out beyond the spill limit | `GrowthLimiter` fails the operator |
| `lockstep.missed_updates` | The newest 1,000,000 rows |

## Decisions

- **Explicit charges, not the collector's figures.** Used heap includes garbage, and differs between collectors. Charges took 1% of a
  worker's samples at 100,000 transactions/s.
- **Parts, not a limit on the transaction.** A limit that follows the heap would not open a log that 0.1.0 wrote. Letting every shard
  read all input needs no exchange, but multiplies the reads by the group count.
- **The limit on computed values is 1 GiB.** With 4 GiB, refusing a larger `UPDATE` stalled all views for 6 s (at a load average above
  100), because each shard evaluates until its own share exceeds the limit.
- **Missed updates are counted by age class.** A limit for each shard would depend on the layout. Interpolating between the oldest row
  and now needs only two numbers, but on paper a few old rows make it delete a whole recent burst.
- **Address checking is off by default.** It looks up every access among the live allocations.

## Results

Single runs with 1 GB heaps, on a shared and overloaded machine.

| Case | Result |
|---|---|
| The two data directories of 0.1.0 | Serve after 19 and 20 s |
| One COPY of 1,000,000 texts of 1 KB, then one of 12,000,000 UUID keys; two groups | 20 and 34 s; 1,092 MB of state on each worker |
| 80 s after deleting and dropping them | 13 to 17 MB |
| Updates by `bigint`, text and UUID key; 1,000,000 rows, compute-only, one thread | 2,700,000, 1,490,000 and 1,630,000 a second |
| Treasury, compute-only, scale 0.05, two threads, two runs | 337,000 and 319,000 a second; 0.1.0 had 356,000 and 300,000 |

A text key costs two more cache misses to intern, and one for each stored handle whose hash is needed. Reaching 1.3 times the cost of
`bigint` needs the key's bytes in the row.

## Not solved

- Row bitmaps and delta tables' buckets are on the heap and not counted. For the other holders, see bugs/H3 and bugs/H21.
- History is not yet flat. At scale 0.02 and 60,000 transactions/s, state grew by 2.4 MB/s over three minutes, of which 1.8 spilled.
  The rest is probably the delta tables' unpacked rows, which was not measured.
