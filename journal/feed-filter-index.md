# An index for lists and ranges in feed filters

## Problem

Only `column = constant` had an index. Of the other filters of a view, 32 ran on the shared thread, and each further one decoded the whole delta on a thread of its own.

One gateway, 2,000 changes a second in a view of 20,000 rows, HTTP feeds of one or two rows each, merged for a second. Single runs on 8 busy cores; gateway cores:

| Filter | Feeds | Before | After |
|---|---|---|---|
| `id = k` | 10,000 | 0.51 | 0.47 |
| `id IN (k, k + 1)` | 2,500 | 1.30 | 0.19 |
| | 10,000 | Only 4,500 of 5,000 connected in 45 s | 0.41 |
| `id BETWEEN k AND k + 1` | 2,500 | 1.23 | 0.18 |
| | 10,000 | Only 4,250 of 5,000 connected | 0.34 |

The equalities run first, on a colder JVM, which probably explains why they now cost the most.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| The form of a key | Patterns for `IN` and `BETWEEN`. The binder turns a list of over 64 into nested `CASE`s, and casts the column once for each scale of a bound. | A set of ranges for each column, computed bottom-up. Constants are rounded into the column's scale, which is exact. |
| Ranges | A sorted array, rebuilt whenever a feed connects; the join's `IntervalIndex`, which orders only inline words, so no long text or double | A treap with the highest upper bound of each subtree. Single words stay in the hash table. |
| Which column | The first, as before: `status = 'open' AND id = k` put all feeds under one key. | The one with the least overlap in the index when the feed is added. |
| Overlapping keys | A static limit. At 32 it isolates thresholds such as `exposure > k`, which all overlap and rarely match. At 1,000 one user can multiply the shared thread's work by that. | A token bucket for matches beyond 32 a row. An evicted feed continues from its cursor on its own thread. |

## Not done

Workers select rows by key hashes, so a range makes them send the view's whole delta to that gateway, once for all feeds. An evicted feed never returns to the shared thread.
