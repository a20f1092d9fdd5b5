# L46: a database that was restored from a template overwrote the mirror

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** After an accidental `DROP TABLE`, the database was dropped and created from an earlier copy with `TEMPLATE`. An automatic snapshot deleted the mirror's later row.

**Cause.** The copy keeps the OIDs of its tables, the server had not restarted, and the [marker slot](bug-L37-restore-while-awaiting-snapshot.md) belongs to no database.

**Fix.** The source saves the database's OID, and an automatic snapshot of another database is a gap. A source of an earlier release takes the OID from its slot.

**Cost.** One more position. As the docs say, `CREATE DATABASE ... OID` can make a copy count as the same database, and as the changelog says, a source that has awaited its snapshot since before the upgrade lacks the check.

**Test.** `UpstreamFailureTest.stopsAfterARestoreOfTheDatabaseFromATemplate`.

**Still open.** The expected failure of a restore under the former OID is `UpstreamFailureTest.stopsAfterARestoreOfTheDatabaseUnderItsFormerOid`.
