# Schema changes

## Problem

A new column needed `DROP TABLE ... CASCADE`, which took the views, the source, the sink and the grants with it. A view could not change
without ending its feeds, and no result could be stored. All views publish a timestamp together, so any work in proportion to a table
must be spread over timestamps, or avoided.

Figures are from `bench-isolation` with all nodes on one 8-core virtual machine. Options without a figure were rejected on paper.

## Adding a column

| Option | Verdict |
|---|---|
| Rewrite the rows at one timestamp | 40M rows of 32 bytes are 1.3 GB to copy on each replica, followed by a full checkpoint. |
| Widen pages lazily | Joins, undo logs and checkpoints read rows by address and width, so every hot loop would pay. |
| Build a new table and switch | It needs twice the memory, and changes the fingerprint of every operator over the table. |
| **A hash table for each added column; keyless chunks are padded on decoding** | Chosen. 124 to 135 ms, of which 100 ms are the catalog lease; others stall for at most 61 ms. |

The cost is permanent. On one shard with 5M rows and one aggregate view, in three alternating runs, an increment of an added column took
182 to 230 ns, against 90 to 99 ns for an original one. An increment of another column took 105 to 232 ns beside a filled added column,
against 121 to 130 ns. Merging added columns into the rows during a restore would remove this, and was not built.

Ids and column indexes never change, so plans, logged input and checkpoints need no translation. Workers widen an older insert when they
apply it. Doing so in the router was rejected: two groups with one shape are merged out of order when they are encoded again.

Two things were wrong at first:

- A transaction in flight was refused for good if a name of the gateway's definition had been reused. The simulation ended a producer that
  had never known the name. That refusal is now retryable, and only the definition that a producer has declared can end it.
- Renaming a view left its feeds running. Clients resume by name, so after two views had swapped names a cursor would have continued on
  the other one. Review found this, no test did.

## Replacing a view

| Option | Verdict |
|---|---|
| A hidden view of the difference, in SQL | It would have to drop exactly the rows that the old sink counts as errors, and a gateway's failure would leave it behind. |
| Difference operators in the backfill | The switch would cost only the net change, but the old query, often the expensive one, would be computed twice. |
| **Compare the two sinks' rows at the switch** | Chosen. The stall is 60 to 66 ms for 1,000 rows, and 469 to 501 ms for 2M rows. |

A failure record names a view, not one of its queries, so a failed replacement suspends the old query too, and the gateway rebuilds it.

## CREATE TABLE AS

| Version | Duration for 40M rows | Stall of others |
|---|---|---|
| One transaction with the DDL; one run, with a profiler | 87 s | 22 s, and their reads failed |
| **Parts of 32,768 rows into a system table, which the commit renames**; three runs | 45 to 49 s | 96 to 177 ms |

In the first version the gateway's session spent most of its time interning and sweeping text. The value pool changed between the two
runs, so the gain in duration is not this change's alone. Transactions with DDL used to hold their chunks in memory, up to 256 MiB; they
are now uploaded at once.

## Mirrored tables

A new snapshot is the simple answer to a new column, but hides every view of the source for minutes. Instead the stream continues under
the old definition up to the LSN of a temporary slot, and only the new column is copied from that slot's snapshot. Continuing the stream
during the copy would need a record of every changed key, and a read for each unchanged TOAST value.

`MigrationIT` ran twice with 1M accounts, six migrations and 14 killed nodes each: 419,016 transfers, 7,800 feed events and 74,953 polls
of the sink, with no wrong total and no second snapshot of the feed. Another 264 events reported an error instead of rows, presumably
during the snapshots after interrupted copies.

## Isolation

| Scenario | Before, one run | After, three runs | Change |
|---|---|---|---|
| `like_update` | 5.9 s | 3.0 to 3.6 s | Matches below 1,024 steps were never charged, so `max_write_work` missed them. |
| `quadratic_views` | 10.1 s | 6.0 to 6.6 s | Each suspension halves the limits of the timestamp's other joins. 3 s was expected; the rest is unexplained. |

Other changes landed between those runs. Cancellation with 200 sessions was not changed; it overran by 0.5 to 0.8 s.
