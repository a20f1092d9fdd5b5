# R6: AS OF within 60 s was refused

**Found by** independent model-run tests of the workers and under stress.

| Case | Cause | Fix |
|---|---|---|
| After a restore, a view that had had a runtime error of class 54000 | `RewindingScan` took the code for a suspension | It tests for a failure |
| After a restore, any table past a timestamp with 16 MB of input | The replay held a timestamp's input on the heap | It passes the segments on in batches of 8 MB, and the table's changes wait outside the heap |
| After a restore, a view whose changed rows exceed a sixteenth of the gateway's heap | One hash table held them all | Several passes, each for a range of row hashes that shrinks until it fits. Each pass reads the view and the deltas again. |
| After a restore, `lockstep.missed_updates` from before one of its tables was dropped | No single table's replay produces those rows | `DeletedMissedUpdates` keeps them in the checkpoints for the window. Their positions depend on the checkpoint, so another replica refuses to continue such a scan, retryably. |
| A dropped or recreated table | `AS OF` bound against the newest catalog | The snapshot's catalog gets back the tables that were dropped after its timestamp, which the sequencers retain for producers' retries. The newest grants still decide. |

A sibling, from a lead: the replay of `lockstep.unavailable_tables` lacked the rows that `CREATE SOURCE` adds. It now adds them as the live shards do.

**Cost.** The first `AS OF` after any DDL asks the sequencers for the dropped tables.

**Not fixed.**

- A dropped view. No node retains its definition, and after a restore there are no later rows from which to subtract its history. Keeping a minute of catalogs on each gateway would hold every replaced large definition.
- `lockstep.missed_updates` from before a drop on build 5d6bf181, in the minute after that drop. Its checkpoints have only the timestamps of the deletions, so the read is refused.
- A grant on a dropped table is gone with it. The grants of the timestamp would undo a later `REVOKE`.
- A statement is described before its parameters are known, so a prepared `AS OF $1` finds only the current names, and a recreated table's current columns.

**Tests.** `ViewRewinderTest`, `MissedUpdatesTest`, `AsOfAfterRestartIT` and `DroppedRelationReadTest`, in which the dropped view is an expected failure.
