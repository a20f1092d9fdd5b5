# R73: a dropped and recreated upstream table needs `RESNAPSHOT`

**Found by** a model's review of [L30](L30-restore-from-dump-overwrites-mirror.md)'s fix, which caused it.

**How it shows.** The docs promised a new snapshot after a dropped table is corrected, and a gap after a restore that lost transactions. The source reports a gap for both.

**Cause.** An automatic snapshot refuses every table with another OID.

**Failed attempt.** The source refused only a table whose catalog rows and first 1,000 rows showed `pg_dump`'s order of statements: the table, its rows, its key and the publication. Four kinds of restore passed that
check and overwrote the mirror ([L43](L43-restored-dump-overwrites-mirror.md)). The attempt is undone.

**No fix is possible.** `CREATE TABLE` followed by `pg_restore --data-only` is the same input as an application that creates and fills its table, and an empty new table may be a restore that has not loaded it yet.
The two promises demand different results for the same input, and the gap is the one that loses nothing.

**Tests.** The expected failures, in `UpstreamFailureTest`: `takesASnapshotOfADroppedTableThatIsCreatedAgain`, `takesASnapshotOfAKeylessTableThatIsCreatedAgain` and
`takesASnapshotOfATableThatIsCreatedAgainWithColumnPrivileges`.
