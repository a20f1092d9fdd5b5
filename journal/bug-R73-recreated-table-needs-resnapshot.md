# R73: a dropped and recreated upstream table needed `RESNAPSHOT`

**Found by** a model's review of [L30](bug-L30-restore-from-dump-overwrites-mirror.md)'s fix, which caused it.

**How it showed.** The docs promise a new snapshot after a dropped table is corrected, and a gap after a restore that lost transactions. The source reported a gap for both.

**Cause.** An automatic snapshot refused every table with another OID.

**Fix, in part.** It refuses only a table that `pg_dump`'s output may have created. That output creates the table, its rows, its key and the publication in this order, in one transaction or in one each, and the
catalog rows' transaction and command ids show the order. Comparing only the publication's OID would be simpler, but would let the restore of a single table overwrite the mirror's only copy of its later rows.

**No fix is possible** for an application that runs the same statements as a dump: the two promises then demand different results for the same input, and the gap is the one that loses nothing. The check also
stays with the gap if it cannot see the order: for a keyless table with rows, and without `SELECT` on the whole table.

**Cost.** A table that is created anew and then loaded with old data, as by `pg_restore --data-only`, replaces the mirror's rows. So does a single-transaction dump of one empty table.

**Tests.** In `UpstreamFailureTest`: `takesASnapshotOfADroppedTableThatIsCreatedAgain` and `takesASnapshotOfAKeylessTableThatIsCreatedAgainButNotOfARestoredOne`.
`stopsAfterARestoreFromADumpDuringWhichTheTableWasMissing` used a plain `CREATE TABLE`, and now uses four orders of a dump's statements.
`takesASnapshotOfADroppedTableThatIsCreatedAgainAndGetsItsKeyLater` is the expected failure.
