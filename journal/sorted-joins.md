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

Microseconds per change over 200,000 rows, one thread, 100 changes per timestamp, one run each on a busy machine. Each shape depends on one change, and `benchmarks/shapes.txt` has its query.
A run measures only 60,000 changes, so the JIT compiler is still working, and a plain grouped sum takes 3.

| Change | Shape | Before | After |
|---|---|---|---|
| Search by bounds | `range_join_difference` | 5,495 | 27 |
| | `threshold_ratio` | 210 | 12 |
| | `clock_age` | 91 | 4 |
| Comparisons as join outputs | `group_average` | 2,359 | 5 |
| | `clock_window` | 277 | 14 |
| | `correlated_min` | 96 | 6 |
| | `factor_threshold` | 10 | 3 |
| As-of join | `as_of_join` | 7,143 | 10 |
| One join for each disjunct | `or_join` | 5,025 | 8 |
| Removing a double `NOT`, which hid the key | `not_distinct_join` | 4,167 | 9 |
| `<>` under `EXISTS` as `min` and `max` | `exists_inequality` | 852 | 6 |
| Sums expanded into products | `factor_difference` | 19 | 4 |
| The same for the count that tracks a `CASE`'s scale, after a longer warm-up | `factor_case` | 51 | 2 |

## Plain ranges

The first version, in commit efaaa075, was slower for `BETWEEN` than the interval index that it replaced. CPU time relative to that index, which takes about 3 us per change,
[alternating in one JVM](updates-as-columns.md#method) after 600,000 changes:

| Search of a node | Stored points | Stored intervals |
|---|---|---|
| Halve its entries, and evaluate the bounds of each half | 1.6 | 1.8 |
| First a binary search by the sort operand's limits | 0.9 | 1.9 |
| Trim both ends by all operands' limits, for both probes of an update; 32 entries instead of 64 | 1.1 | 1.5 |
| One pass that marks the entries within the limits | 1.2 | 1.4 |
| Also take a short run of marked entries without evaluating bounds (in use) | 1.1 | 1.2 |

An index was also built for every group of 65,536 rows, so that its first probe would not stall. That tripled the cost of updating a side that is never probed, so it now waits for any probe.

## Where joins are not sorted

- **Facts without a primary key, joined with a table.** Sorted rows stay in memory, whereas appended ones move to [runs](immutable-runs.md). A limit that never changes would have made a day's postings resident.
- **A table with a `bigint` or `uuid` key.** Its groups are small, and the left rows would lose their updates in place.
- **`<>` under `EXISTS` with such a key.** On groups of four rows, two extrema made TPC-H query 21 slower than its pairs had.
- Bounds can also decide `a.x + b.x = c`. The tests of suspension rely on that join being quadratic, so such an equality chooses no index.

## What failed

- The first search for an update visited every range in which one conjunct changed, even if another conjunct rejected it. `range_join` took 60 us.
- One large group made the join evaluate the thresholds of its whole chunk. No single shape showed it, but TPC-H query 17 went from 1.0 to 5.1 us per transaction.

## Not solved

- A sum or count over an open range of a large group, an as-of join written with `NOT EXISTS`, a top-k by `amount * rate`, and a sum with an integer factor `clock - tick`, which can overflow and is therefore not expanded.
- `lag` and `moving_sum_append` take 13 us. Commit efaaa075 has window partitions in blocks, which made their cost independent of the partition's size, but predates the windows' heap bounds.
- A join without keys, such as one with a clock table, runs on one shard.
- After a restore, the first probe of a large group builds its index within one timestamp, as it did before.
