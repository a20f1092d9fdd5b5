# L419: a rename or rewrite erased a table's missed updates

**Found by** independent model-run tests of schema changes and of storage.

**Cause.** A row of `lockstep.missed_updates` has only its table's name. Any `DROP TABLE` deleted the rows whose name no table had, and a rewrite counted as a drop. After a swap of names, a drop deleted the other table's rows.

**Fix.** From semantics revision 5 on, each shard keeps the names that existing tables have given up, with the timestamps, in its checkpoint. A row's name and timestamp then identify its table, by an id that survives a rewrite. Rewriting the rows at a rename was rejected, because reads of timestamps before a restore assume that rows are only inserted and deleted.

**Existing data.** Erased rows are gone. The rows of a table that was renamed before the upgrade stay until the limit removes them, also if it is dropped.

**Test.** `MissedUpdateOwnersTest`.
