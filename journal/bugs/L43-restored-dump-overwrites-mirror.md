# L43: restored dumps overwrote the mirror again

**Found by** an independent model-run test of [R73](R73-recreated-table-needs-resnapshot.md)'s fix, which caused it.

**How it showed.** Four restores of a dropped table deleted the mirror's later rows without a gap: a single transaction followed by an update, a keyless table that the source saw before its load, `--data-only` into a new
table, and a single transaction with an empty table.

**Cause.** The source guessed from transaction and command ids whether a dump had created the table.

**Fix.** The guess is deleted. A table with another OID is a gap, as after [L30](L30-restore-from-dump-overwrites-mirror.md)'s fix.

**Cost.** R73 is open again: every table that is created again needs `RESNAPSHOT`. Its tests are expected failures now.

**Tests.** In `UpstreamFailureTest`: the last five scripts of `stopsAfterARestoreFromADumpDuringWhichTheTableWasMissing`, and `stopsAfterARestoreOfAKeylessTable`.
