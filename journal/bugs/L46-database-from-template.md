# L46: a database that was restored from a template overwrote the mirror

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** After an accidental `DROP TABLE`, the database was dropped and created from an earlier copy with `TEMPLATE`. An automatic snapshot deleted the mirror's later row.

**Cause.** The copy keeps the OIDs of its tables, the server had not restarted, and the [marker slot](L37-restore-while-awaiting-snapshot.md) belongs to no database.

**Fix.** The source saves the database's OID, and an automatic snapshot of another database is a gap. A source of an earlier release takes the OID from its slot.

**Cost.** One more position.

**Test.** `UpstreamFailureTest.stopsAfterARestoreOfTheDatabaseFromATemplate`.

**Second fix.** Two restores still overwrote the mirror. On real processes, each deleted its row before this fix and was a gap after it.

| Trigger | Fix | Cost | Test in `UpstreamFailureTest` |
|---|---|---|---|
| `CREATE DATABASE ... OID` with the former OID | At a divergence, the source saves the `xmin` of the `pg_database` row, read on the verified connection. Another one is a gap. | [R99](R99-altered-database-is-a-gap.md) | `stopsAfterARestoreOfTheDatabaseUnderItsFormerOid` |
| Any restore, for a source that has awaited its snapshot since before the upgrade | An automatic snapshot without a saved verification is a gap. | Such a source needs `RESNAPSHOT` also without a restore. So does one that the upgrade interrupts in a large transaction. | `stopsAfterARestoreWhileItAwaitsASnapshotSinceBeforeTheUpgrade` |

**Check.** In an independent model-run test of the second fix on real processes, a restore under the former OID was a gap also after `VACUUM FULL pg_database`, while that vacuum, a comment or a parameter alone was none; the upgrade was not tested.
