# Schema changes

## Problem

A new column needed `DROP TABLE ... CASCADE`, which took the views, connectors and grants with it; beside a writer, copying the rows in the same
transaction lost 48 of 104 acknowledged inserts. A view could not change without ending its feeds. All views publish a timestamp together, so
work in proportion to a table or view must be spread over timestamps, or avoided. Commit efaaa075 has a first design, whose figures are quoted here.

## Adding a column

Ids and column indexes never change, and a dropped column is a placeholder. So plans, logged input and runs need no translation.

| Option for a keyed table | Verdict |
|---|---|
| Rewrite the rows at one timestamp | 40M rows of 32 bytes are 1.3 GB to copy on each replica. |
| A hash table for each added column (efaaa075) | No stall, but an update of such a column costs 182 to 230 ns instead of 90 to 99, for good. |
| Build a new table and switch | It needs twice the memory, and changes the fingerprint of every operator over the table. |
| Convert a region at its first access | Random updates touch every region in the first step, so this equals the first option. |
| **Convert one region of 262,144 rows in each step; copy an accessed row to a wide frame until then** | Chosen. All access already went through `RowStorage.getAddress`, so nothing else knows of it, and afterward it costs one predictable branch. |

A keyless table pads its old chunks when it decodes them. A chunk does not state its column count, but its bytes end, so no format changed.

Workers pad an insert that lacks added columns, in the router, so that the vote and the tables see one width. JSON inserts omit such columns
on purpose: a retry then has the same content whichever catalog parsed it. Input that shares the timestamp of an `ALTER` was validated before it, and
gets the earlier defaults.

## NOT NULL

| Option for `SET NOT NULL` | Verdict |
|---|---|
| Enforce first, scan, then confirm, like `NOT VALID` | A gateway's failure leaves the constraint half set. |
| Scan during a pause of all input | A pause lasts 500 ms at most. |
| **Scan first; during the pause, ask the shards when a NULL last changed** | Chosen. It costs one vectorized pass over each nullable column of a delta. |

I assumed that a commit with a read timestamp had its timestamp to itself. It had only if it also had writes, so a NULL could have followed the check.

`DROP NOT NULL` looked free, and is not: the planner omits counts and null checks for such columns, and a table changes at once while a plan is backfilled. It uses the prepared plan below.

## The text of a view

Plans refer to indexes, but a view's text is dumped and bound again. Storing the old names beside each view would leave dumps wrong, and printing SQL
from plans would be a second grammar. Instead the text is edited, and the binder is the judge: a candidate is right if it yields the same plan. The same
test, with the column dropped, tells whether a view uses a column.

## Replacing a view

| Option | Verdict |
|---|---|
| Commit, backfill, and revert after a failure (efaaa075) | A failure suspends the old query and ends its feeds. Meanwhile a replaced plain view disagrees with the materialized views over it, and the transaction's other DDL cannot be reverted. |
| Hidden copies of the views, whose ids are then swapped | Sharing makes the plan with both differ from the final one, so operators are built twice; a copy cannot read a column of the same transaction. |
| **Commit only the new plan as a prepared one, and the DDL once that is built** | Chosen. The catalog still changes at one timestamp, so reads, `AS OF` and feeds need no notion of a pending definition. The first commit is only a hint: a shard that is not ready does the rest in that timestamp. |

| Option for the delta | Verdict |
|---|---|
| Compare both sinks at the switch (efaaa075) | It stalls all views for 469 to 501 ms at 2M rows. |
| Difference operators in the plan | The old query would be computed twice, and their state checkpointed. |
| **Scan both sinks as of one timestamp in slices, and add their later deltas** | Chosen. The sum does not depend on when it starts, so replicas need not agree, and a restore simply starts again. The switch costs only the rows that do not cancel on their shard. |

## Rewrites and copies

A primary key moves rows between shards, and a larger scale changes their words. Converting words in place would also need versions in the undo log,
in open checkpoints, in runs and their bounds, and in the segments of old producers, so it was not built. Both copy the rows into a new table in one transaction, which
commits only if the old table is unchanged. The views move as a replacement, so their cursors stay. That suits a restored dump, but not a busy table.

## Figures

One local cluster with two workers on 8 shared cores, at a load average of 41 to 51 on 32; a table of 8M rows; three runs. The stall is the longest
autocommit `UPDATE` of 200 rows on another connection, which is 35 to 57 ms without DDL.

| Statement | Duration | Stall, ms |
|---|---|---|
| `ADD COLUMN` with a default | 0.12 to 0.16 s | 56 to 92 |
| `SET NOT NULL` | 1.6 to 2.4 s | 37 to 97 |
| Replacing a plain view with 25 dependent aggregates | 4.7 to 5.4 s | 169 to 246 |
| Replacing a view of 2M groups, of which 2,000 to 4,000 change | 4.1 to 5.2 s | 103 to 263 |

## What the tests found

- Reserving ids for a prepared plan made a transaction take its own new table for a committed one. One of 24 seeds of `RandomMigrationTest` found it.
- Whether a backfill runs had been the same on all shards, so `LocalEngine` asked only the first. The readiness of a prepared plan is not.
- A row that was inserted into a new table before `ADD COLUMN` in the same transaction got the column's last default, not its initial value. Review found that.

## A copy and a removal in one transaction

A copy reads the snapshot, and a `DELETE` acts on the rows at the commit, so it could remove rows that the copy lacked. So could `TRUNCATE`, an `UPDATE` that marks rows as copied, `DROP COLUMN`,
and a `DROP` below a copied view.

| Option | Verdict |
|---|---|
| A new snapshot for each copy | It only narrows the window to PostgreSQL's. |
| A conflict whenever the table is written | Chosen for DDL. For `DELETE`, archiving old rows beside a producer would never commit. |
| Treat the statement as if a query followed it | Chosen for writes. The existing row digests then require the matched rows to be those of the snapshot. |
