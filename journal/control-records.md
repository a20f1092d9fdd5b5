# Control records, suspension and the output checksum

## Problem

Limits were counted per shard, and a backfill ended when the shards had read their rows. A replay on another layout therefore decided
differently: a failed view came back without a delta, and its feed later retracted a row that it had never sent. Rescaling avoided DDL,
merging kept the shard count, and a heap heuristic and a replay without dropped views patched the rest. Nothing bounded time: a join by
`LIKE` made all views 168 s late.

## Where a failure is decided

| Option | Verdict |
|---|---|
| Limits on totals over all shards | Independent of the layout, but they cannot cover time or heap. |
| Abandon the step, commit, and roll back | What the heap guard did. It stalls every view for a restore and a replay. Kept only for unexpected exceptions. |
| A record at a new timestamp only | The workers cannot reach it while they are stuck in an earlier one. |
| Commit for the running timestamp, then log at a new one | Chosen. The commit took 21 ms from the first proposal on a local cluster. |

The first design had no second step. But another group can have started the next timestamp, with a catalog change, before it hears of the
failure, and would then plan another backfill than its neighbors. So a committed failure only stops operators, and the graph changes
where the log says.

Sealing each timestamp before publishing it would make even failures final under double faults, for one more Raft round trip in the
visible latency. Instead gateways check their own frontier, and end a feed that would mix two outcomes.

## A limit that only the pending layout meets

Rejecting every proposal of a pending layout kept the view, but the rescaling restarted forever: simulation seeds 303, 387, 471 and 489
never switched layouts. Dropping the view in the simulation only hid that. Committing the failure at the proposed timestamp would reach
back over published output, and a timestamp chosen ahead by the coordinator can pass before the commit arrives. So the failure is
committed without a timestamp and gets that of its control record. The first failure only restarts the rescaling, because a newer
checkpoint skips a single large transaction.

That did not converge while a client kept refreshing the view (seed 293).

| Option for later attempts | Verdict |
|---|---|
| Hold back DDL until the switch | Converges, but it is the fence that control records removed. |
| Commit the failure for both layouts at its own timestamp | Serving replicas would hear of it many plans later, each at another one, and could disagree on which later views inherit it. |
| Stop the view early in the pending layout, and log it for both | The same disagreement between the layouts, which then plan different backfills. |
| Commit it for the pending generation only, and log it after the switch | Chosen. A failure's id starts with its generation, so no record of the serving layout logs it, and the graphs stay equal. |

It is not used from the second attempt on, because a failure that reaches back also ends the feeds that name other views beside the failed one.

## The checksum

One running sum over all deltas diverges for good when two replicas stop a view at different moments. Sums per view, with a hash of the
failed views as the scope, are comparable again as soon as both know.

Verifying each new generation was not enough. A test with a falsified seal passed through: workers that all restart can replay within
the same generation. Outputs now carry the topology version of their restore.

## What suspends a view

A fixed time limit cannot tell a dimension update, which took 14 s for 10,000,000 rows, from a quadratic join. Both emit many rows for
each input row. The difference is that the first is linear in the stored rows, so the allowance follows the rows, and only repetition
suspends linear work. Counting pairs up to the linear bound first cost 1.7 s for 1,000 patterns against 1,000,000 rows; the join now
forecasts a chunk's pairs from the group sizes.

## Backfill

Replicas must read the same rows, and no deterministic count covers the cost of an expression. So the row count is a control record,
chosen from measured time. Each source starts with 64 rows, because the cheap dimension table says nothing about the facts after it.

- Logging every activation failed 7 of 16 simulation seeds: a view on an empty table was no longer readable at the timestamp of its DDL. A
  total of at most 1,024 source rows does not depend on the layout, and still activates at once.
- Letting the shards take turns with the 1,024-row chunks of a keyless table left other views at 692 ms at the median, against 139 ms with a
  keyed table. Chunks are now divided by row hash.
- `rank()` and `string_agg` recomputed their partition at every step. Fewer rows per step only make that slower, so they defer their
  output. A cursor by row hash would evaluate the whole partition at each step, so the cursor is an index in the sorted rows.

## Results

Single runs on a heavily loaded 32-core machine, with two workers of 2 threads and 1 GB heaps, beside a writer of 50 transactions/s and its
subscriber.

| Input | Outcome | The subscriber's p99 |
|---|---|---|
| Backfill of 1,000,000 rows against 1,000 `LIKE` patterns, keyed and keyless | `DROP` returns in 160 and 150 ms, with the start of `psql` | 192 and 147 ms |
| The 1,000 patterns inserted under the running view | Suspended | 640 ms |
| Backfill of `string_agg` over 1,000,000 rows | Built in 5.6 s | 266 ms |
| Backfill of `rank()` over 2,000,000 rows | Built in 22 s | 427 ms |
| Inserts at the front of that ranking | Suspended at the third timestamp | 9.5 s |
| One dimension row under 10,000,000 joined rows | Right | 9.8 s |
