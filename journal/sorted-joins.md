# Views whose cost followed the table instead of the change

## Problem

We timed 38 single views over 20,000 and 200,000 rows. For 15 of them a change cost 2 to 20 times as much on the larger table,
although their output changed little. The lower bound is a search, a few microseconds. The profiles showed four causes: a moving
threshold or clock paired every row of its key twice; only `point BETWEEN a AND b` had an index; "the latest row before" joined all earlier
rows; and a rate inside a `CASE` or a difference kept one join row for each fact.

## Options for thresholds and ranges

| Option | Verdict |
|---|---|
| Solve each comparison for a column, as temporal filters do | Not built. `x - y < c` and `x < y + c` overflow on different rows, a product needs the sign of its factor, and a quotient is rounded. Each form would need its own rule. |
| Let the join inspect its consumers, and omit pairs that cancel in them | Not built. Consumers change with the plan, and stored joins have another state layout. |
| Evaluate the predicate as written on the bounds of a range of rows | Chosen. It only skips rows, so errors and NULLs keep their meaning, and an unknown function costs speed alone. It replaced the interval index and the threshold index. |

An update cancels only if the join does not output the changed column. So the planner moves comparisons into the join, which outputs their
results. That also covers ageing buckets and `FILTER`, where no row is filtered out.

The as-of join keeps the `max` or top-1 above it, which breaks ties. Storing each left row's nearest position was unnecessary: a changed right
row cannot affect a left row that matches its successor.

## Each change's gain

Microseconds per change over 20,000 / 200,000 rows, one thread, 100 changes per timestamp, on one 8-core virtual machine with four runs at once.
The builds alternated. "Before" is the first run and "after" the median of three. Each shape depends on one change. A run measures only 60,000 changes,
so the JIT compiler is still working, and a plain grouped sum takes 3 to 7.

| Change | Shape | Before | After |
|---|---|---|---|
| Search by bounds | `range_join_difference` | 818 / 7,752 | 41 / 33 |
| | `threshold_ratio` | 53 / 773 | 17 / 11 |
| | `clock_age` | 29 / 140 | 8 / 7 |
| | `range_join`, which had its own index | 10 / 13 | **20 / 25** |
| Comparisons as join outputs | `group_average` | 313 / 3,058 | 14 / 11 |
| | `clock_window` | 34 / 303 | 11 / 10 |
| | `correlated_min` | 35 / 245 | 12 / 12 |
| Merged scalar subqueries | `threshold_two_scalars` | 6 / 15 | 7 / 9 |
| As-of join | `as_of_join` | 694 / over 13,000 | 17 / 24 |
| One join for each disjunct | `or_join` | 1,054 / 10,101 | 11 / 11 |
| Removing a double `NOT`, which hid the key | `not_distinct_join` | 760 / 11,765 | 13 / 9 |
| `<>` under `EXISTS` as `min` and `max` | `exists_inequality` | 142 / 3,546 | 6 / 5 |
| Sums expanded into products | `factor_difference` | 11 / 44 | 6 / 5 |
| Window partitions in blocks | `lag` | 13 / 28 | 10 / 9 |
| Cached aggregates of blocks | `moving_sum_append` | 7 / 25 | 6 / 7 |

We then wrote 48 other spellings and shapes. About half were flat at once; the rest led to the rules for `rank() = 1`, for
`JOIN ... ON at = (SELECT max(at) ...)`, for `abs` of a product and for `EXISTS` on a range (15 / 366 to 5 / 8, on different machines).
`benchmarks/shapes.txt` has most of them.

## A change at the front of a ranking

One change at the front of `rank()` over 2,000,000 rows updates every row, and all views wait. A series of them had stalled other views for 9.5 s.
The window now stores its results beside its rows, and takes 120 ms for the step. The sink then still took 1,125 ms, mostly to consolidate updates that cannot
cancel; without that it takes 122 ms. In the `rank_update` scenario the stall went from 1,685 ms, with the first change alone, to 197, 353 and 401 ms.

## What failed

- The first search for an update visited every range in which one conjunct changed, even if another conjunct rejected it. `range_join` took 60 us.
- One large group made the join evaluate the thresholds of its whole chunk. No single shape showed it, but TPC-H query 17 went from 1.0 to 5.1 us per
  transaction.
- `min` and `max` for `<>` lose on groups of four rows: in TPC-H query 21 they take 3.5 us per transaction, besides their joins, where the two old joins took 3.9.
  Without statistics we kept the plan whose cost is bounded.
- Bounds can also decide `a.x + b.x = c`. The tests of suspension rely on that join being quadratic, so such an equality chooses no index.

## Not solved

- A sum or count over an open range of a large group (164 / 880), an as-of join written with `NOT EXISTS` (quadratic), a top-k by `amount * rate` (18 / 92), and a
  sum with an integer factor `clock - tick`, which can overflow and is therefore not expanded (24 / 195).
- A join without keys, such as one with a clock table, runs on one shard. Copying the clock to 256 hash buckets would cost 256 searches for each move.
- After a restore, the first probe of a large group builds its index within one timestamp.
