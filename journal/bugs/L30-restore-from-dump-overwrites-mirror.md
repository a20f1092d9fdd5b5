# L30: a restore from a dump replaced the mirror without a gap

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `pg_restore --clean` took the upstream back from 101 rows to 1, and an automatic snapshot deleted the other 100 from the mirror.

**Cause.** The source saw the table missing, which requires a snapshot, and the snapshot never compared the table with the saved one.

**Fix.** A snapshot that no `RESNAPSHOT` has requested checks the system identifier, the end of the log and the tables' OIDs before it deletes a row.

**Cost.** A table that is dropped and created again always needs `RESNAPSHOT`; before, that depended on whether the source saw it missing. A restore that
keeps the tables (`--data-only`) is ordinary writing. For a physical restore while the source already awaits a snapshot, see
[L37](L37-restore-while-awaiting-snapshot.md).

**Test.** `UpstreamFailureTest.stopsAfterARestoreFromADumpDuringWhichTheTableWasMissing` and `stopsAfterARestoreWhileItAwaitsASnapshot`.

That cost is [R73](R73-recreated-table-needs-resnapshot.md).
