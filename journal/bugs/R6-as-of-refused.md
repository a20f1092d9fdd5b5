# R6: AS OF within 60 s was refused

**Found by** independent model-run tests of the workers and under stress.

| Case | Cause | Fix |
|---|---|---|
| After a restore, a view that had had a runtime error of class 54000 | `RewindingScan` took the code for a suspension | It tests for a failure |
| After a restore, any table past a timestamp with 16 MB of input | The replay held a timestamp's input on the heap | It passes the segments on in batches of 8 MB, and the table's changes wait outside the heap |
| After a restore, a view whose changed rows exceed a sixteenth of the gateway's heap | One hash table held them all | Several passes, each for a range of row hashes that shrinks until it fits. Each pass reads the view and the deltas again. |
| After a restore, `lockstep.missed_updates` from before one of its tables was dropped | No single table's replay produces those rows | `DeletedMissedUpdates` keeps them in the checkpoints for the window. Their positions depend on the checkpoint, so another replica refuses to continue such a scan, retryably. |
| A dropped or recreated table | `AS OF` bound against the newest catalog | The snapshot's catalog gets back the tables that were dropped after its timestamp, which the sequencers retain for producers' retries. The newest grants still decide. |
| A dropped or replaced view | No node kept its definition | The sequencers keep it with the dropped tables. The shards still have its rows; if a probe finds them freed, its query is evaluated, as [before a rebuild](R46-as-of-refused-before-rebuild.md). |

A sibling, from a lead: the replay of `lockstep.unavailable_tables` lacked the rows that `CREATE SOURCE` adds. It now adds them as the live shards do.

**Cost.** The first `AS OF` after any DDL asks the sequencers for the dropped tables.

**Not fixed.**

- A dropped view beyond 4 MiB of definitions. Without a bound every gateway would hold each replaced large definition, and counting them as retained catalog bytes would refuse DDL that works today.
- `lockstep.missed_updates` from before a drop on build 5d6bf181, in the minute after that drop. Its checkpoints have only the timestamps of the deletions, so the read is refused.
- A view that was dropped before an upgrade had bound it again, since its plan and rows may be wrong.
- A grant on a dropped relation is gone with it. The grants of the timestamp would undo a later `REVOKE`.
- A statement is described before its parameters are known, so a prepared `AS OF $1` gets a recreated table's current columns. Only a name that no current relation has is looked up among the dropped ones. An execution at which a [parameter would have another type](W76-as-of-parameter-type.md) is refused.

**Tests.** `ViewRewinderTest`, `MissedUpdatesTest`, `AsOfAfterRestartIT`, `RemovedViewsTest` and `DroppedRelationReadTest`, in which the grant, the parameter and the large definition are expected failures. `OldMissedUpdatesTest` is the one for the old checkpoints.
