# R6: AS OF within 60 s was refused

**Found by** independent model-run tests of the workers and under stress.

| Case | Cause | Fix |
|---|---|---|
| After a restore, a view that had had a runtime error of class 54000 | `RewindingScan` took the code for a suspension | It tests for a failure |
| After a restore, any table past a timestamp with 16 MB of input | The replay held a timestamp's input on the heap | It passes the segments on in batches of 8 MB, and the table's changes wait outside the heap |
| After a restore, a view whose changed rows exceed a sixteenth of the gateway's heap | One hash table held them all | Several passes, each for a range of row hashes that shrinks until it fits. Each pass reads the view and the deltas again. |
| After a restore, `lockstep.missed_updates` from before one of its tables was dropped | No single table's replay produces those rows | `DeletedMissedUpdates` keeps them in the checkpoints for the window. Their positions depend on the checkpoint, so another replica refuses to continue such a scan, retryably. |

A sibling, from a lead: the replay of `lockstep.unavailable_tables` lacked the rows that `CREATE SOURCE` adds. It now adds them as the live shards do.

**Not fixed, and not attempted.**

- A dropped or recreated relation. `AS OF` binds and authorizes against the newest catalog; an older one would need the gateways to keep 60 s of catalogs across their restarts, and every
  read path to authorize against another catalog than it binds with.

**Tests.** `ViewRewinderTest`, `MissedUpdatesTest` and `AsOfAfterRestartIT`, in which the dropped table is an expected failure.
