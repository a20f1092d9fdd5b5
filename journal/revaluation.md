# Revaluation: the fan-out of a price, and when it suspends a view

## Problem

Two FX ticks a second suspended a view that values each of 1,000,000 accounts. A tick took 0.7 µs for each account, and seven slow timestamps suspended a view however much idle time lay between them.

## Where the time went

Wrong guess: the join. A threshold filter behind the same join took 32 ns for each account. The sink took the rest:

- Its exchange hashed all columns, so an account's old and new value went to different shards, as a deletion and an insertion.
- Beyond a few hundred thousand rows, it consolidated the delta as in a Grace join. Packing bits was 30% of the tick, and the partitions destroyed the rows' order, so each write to the view missed the cache.

CPU time for each account and tick: 2,000,000 accounts in one currency, two shards in one process, on a busy machine, after warm-up. Each row includes those above it.

| Change | ns |
|---|---|
| Before | 660 to 700; 1,150 to 1,300 while the last row was measured |
| Exchange by the view's unique key | 470 |
| `PackedUpdates`: keep the order, and find repeated keys with a bitmap | 170 to 210 |
| The join emits updates, and reads each left row once | 200 to 220 with a profiler, so no measurable gain. The threshold filter went from 31 to between 26 and 31. |
| No search for repeats in each buffer once most keys have been distinct | 140 to 180 |

A tick must read 32 bytes, probe an index, and write the value, an undo entry and a delta, which should take about 30 ns. No method has a tenth of the remaining time. The threshold filter and `sum(round(...))`, at 31 and 40 ns, are not faster.

All accounts of one currency are on one shard, so the join does not get faster with more shards. That needs a broadcast of small tables, which was not built.

Several ticks of one currency in a timestamp canceled only if they were adjacent. The join now groups a small table's changes by key, so a longer step does not also get more work.

## The rule for suspension

| Option | Verdict |
|---|---|
| Add the fan-out's rows to the allowance | No linear view would ever be suspended, even if all others then lag by seconds forever. |
| Judge the share of time | Chosen. Slow timestamps run up a debt, which 75% of the elapsed time repays. It needs no knowledge of the operator. |

A view that takes all the time in steps of half a second is now suspended after about 6 s instead of 3.

## On a cluster

Single runs on 8 busy cores. With two ticks a second for 10 s and two shards, the view of each account survived at 5,000,000 accounts, where other views waited up to 0.56 s. At 10,000,000 it was suspended, as was
`sum(round(...))` by branch; the threshold filter survived.

`bench --fx-ticks` with 500 subscribers had a p99 from tick to alert of 45 ms at scale 0.05, and 72 ms at scale 0.1 on 2.9 server cores. All checks passed. Scale 1 was not run.

## At the peak

`bench --scale 1 --fx-ticks --duration 60s` on a quiet 32-core machine had a p99 from tick to alert of 273, 406 and 356 ms, and later of 1,098 ms in one run: 430 ms in its first half and 1,255 ms in the second.
`EXPLAIN ANALYZE DATAFLOW` showed why. The two joins with `fx_rates` and their sums took 1.24 s of each second, and the larger emitted 23 million rows a second, against 12 million without checkpoints.

Wrong guess: that the join chases pointers. Its left side is a `DeltaTable`, which is built for rare lookups:

| Cause | Change |
|---|---|
| A small table's bucket is consolidated only at up to 5.5 times its size, and every tick pays for each unconsolidated row. | It is consolidated once lookups have found as many appended rows as it has. |
| The table passes the offload threshold, and a group of over about 65,000 rows in its runs was never loaded again, so each tick decoded them. | One group may be four times as large. |
| A position's update is a row of weight 0, so the pairs missed the combine's fast path, which required weights of -1 and 1. | It takes any two opposite weights. |
| A combine that had stopped summing sent a whole fan-out to its exchange. One long step then exceeded `max_operator_heap`, and suspended a view in a run that had probably filled its disk. | It sums again after 262,144 rows of a timestamp. The failure was not reproduced, so this cause is inferred. |

These were measured only together, and with the consolidation of found rows, in one run: a p99 of 481 ms (365 and 560 ms by halves) and a mean step of 58 ms instead of 74. That is no better than the three
earlier runs, so no gain in latency is shown. The joins still took 0.74 s of each second, against 0.72; their sums fell from 0.52 to under 0.17. The gateways' fan-out took 29 ms for each timestamp, against 6 without ticks,
since all exposures change in each. The limit is about 10 ns for each position and tick, or 0.06 cores: one row with the difference of the rates, read in sequence and added to a dense array.
That needs an operator that fuses the join with its sum, and a broadcast of the small table, so that a currency is not on one shard.
