# R99: altering the database is a gap while a source awaits a snapshot

**Found by** the model that wrote the second fix of [L46](L46-database-from-template.md), which caused it.

**How it shows.** A source awaits an automatic snapshot, and `GRANT ... ON DATABASE` runs in the upstream. The source needs `RESNAPSHOT`, although nothing was lost. A streaming source is unaffected.

**Cause.** The statement writes a new version of the `pg_database` row, as a restore under the former OID does.

**Not fixed.** No query tells an updated row from an inserted one, and a restore can repeat the privileges. The gap is the result that loses nothing.

| Option, by reasoning | Verdict |
|---|---|
| A logical marker slot, which `DROP DATABASE` removes | A failed source would retain WAL without bound. |
| A marker in `pg_db_role_setting` | The source would write to the upstream's catalog, which a standby refuses. |
| A session that stays open between attempts, and so prevents `DROP DATABASE` | Sound, but it ends with a restart or an `ALTER SOURCE`, so it is a fix only in part. Not attempted. |
| The creation time of the database's directory | `pg_stat_file` needs a privilege that the source lacks. |

**Tests.** In `UpstreamFailureTest`, `takesASnapshotAfterAGrantOnTheDatabaseWhileItAwaitsOne` is the expected failure, and `takesASnapshotAfterAGrantOnTheDatabaseWhileItWasStreaming` passes.
