# A new retention deletes its rows over many timestamps

## Problem

`ALTER TABLE postings SET (retention = ...)` deleted every old row at the statement's timestamp, and all views waited: 9.9 s after 32M transactions, and about 25 s after 65M.
Each row must be retracted from every view, at about 1.2M rows a second on a shard, so dropping whole runs saves only the smaller part. The work has to be spread.

Which rows a timestamp deletes must be a function of the log alone, because pools and replays have other layouts. A budget of rows for each shard is therefore wrong.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The session deletes in batches, and then commits | A statement that fails has deleted rows. |
| The cutoff is the time of the k-th oldest row | Independent of the layout, but needs an exchange in each step, and a new semantics revision. |
| A gateway logs each next cutoff, with feedback | Adapts to the views' cost. It needs an elected driver, and a record for all pools in each timestamp. |
| A linear ramp from the oldest time | One row of 1970, or a weekend, puts most rows into a few timestamps. |
| **A piecewise linear ramp in the catalog** | The gateway plans it once from the runs' bounds, or from a sample of a keyed table. The estimate may depend on the layout, since only its result is logged. Workers need no state, and the session may die. |

The curve keeps up to 256 points, chosen by Douglas-Peucker. Equal quantiles would be simpler, but a gap inside one would delete a 256th of the table at once.

## Measurement

One worker of two shards on shared cores, treasury scale 0.02, 32M transactions in two overlapping histories of 45 minutes, and a retention of 30 minutes. One run.

| | Statement | Longest stall of an unrelated view | Its median latency |
|---|---|---|---|
| Before ([immutable-runs.md](immutable-runs.md)) | about 10 s | 9.9 s | |
| 250,000 rows a second and shard | 51.7 s | 0.52 s | 24 ms, against 14 ms when idle |

## Transactions with other effects

The first version gave every new retention a ramp. A transaction's other DDL and writes were then visible beside rows that its retention excludes, and a row that it inserted could appear
although it was too old. Such a transaction now gets no ramp. A lone change has no other observable effect, not even a commit timestamp, so it counts as taking effect at the ramp's end.

## Limits

- The rate is fixed. Views that cost five times the treasury's for each row overload the workers until the ramp ends.
- Timestamps that catch up after an outage advance the ramp faster, as they do all expiry.
- A cutoff cannot divide rows with equal times.
- If every run spans most of the times, each timestamp would rewrite every chunk, so such a table gets no ramp. Sorting the runs by time first would remove that limit.
