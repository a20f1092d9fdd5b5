# Keeping other writers out of a sink's tables

**Problem.** A dump that was restored by a session with `track_counts = off` left the totals 100 and 250 in a `running` sink. The sink had skipped its
scan because the statistics showed no insertion. W89 and W91 were earlier refinements of that shortcut.

| Option | Result |
|---|---|
| Scan periodically, whatever the statistics say | Wrong rows for up to a minute, time in proportion to the table, and blind to an `UPDATE` that keeps the row hash. |
| Revoke privileges | Restores run as the owner or a superuser. |
| A statement trigger | Logical replication and writes through a parent table do not fire it. |
| **A statement and a row trigger, `ENABLE ALWAYS`** | Chosen. Their `WHEN` condition is false for the sink's own statements ([W160](bugs/W160-writes-that-pass-the-sink-guard.md)), so no function runs. |

An owner can disable a trigger, or rewrite a column with `ALTER TYPE ... USING`. Both leave a new `xmin` in the catalog, so each commit compares the
versions of the columns, triggers and function with those of the snapshot.

A dump carries the triggers, which would block a subscriber or test database that is created from it. So a trigger's name has its table's OID, and it
refuses nothing on another table. Triggers are never dropped, since that would block readers for the whole snapshot.

The scan at each connection stays: only it shows a row of `lockstep_cursors` that was restored without its table.

**Cost.** Each existing sink takes one snapshot, which also removes rows that this bug has left. A restore into a sink's table fails.

**Test.** `WriteGuardTest`. It replaces five tests that inserted into a guarded table and waited for the row's deletion.
