# R114: a source repeats snapshots after a referenced role is altered

**Found by** an independent model-run test of the connectors, on real processes with a PostgreSQL 18 standby. It is a regression from the fix of W80.

**How it showed.** With 100 roles, `ALTER ROLE ... PASSWORD` and a new row with that `regrole` value left the mirror unavailable until `VACUUM pg_authid` on the primary.

**Cause.** An update on a full page of `pg_authid` adds an index entry. `CatalogIndexes.mayHaveSharedText` takes the old entry for another role of that name, also at the end of each snapshot. A standby or an idle slot retains it.

**Fix.** In part. The second entry counts only if a role may have been renamed or dropped: the name index has an entry of a name without a role, or a role has more entries there than in the OID index.
Other `ALTER ROLE` statements add an entry to both indexes. That check bisects the roles, and runs only for a written role with a second entry.

**Still open.** If any role was also dropped or renamed, the entry still counts, since only a superuser can read the `xmin` that would identify the role. Ignoring it would miss a reverted swap of names, which gives wrong values.

**Test.** `ObjectNameTest.takesNoSnapshotAfterAReferencedRoleGetsAPassword` and `noticesThatANewRoleHasTakenAName`. `takesNoSnapshotAfterAPasswordChangeAndADroppedRole` is the expected failure.

**Check of the fix.** An independent model-run test on real processes found that the check takes quadratic time if many written roles are altered (H69).

**Closed.** [One signature](../postgresql-source-signature.md) has replaced the tracking of names: the source refuses `reg*` and `aclitem` columns. `UnsupportedTableTest.refusesAColumnThatContainsObjectNames` replaces the tests above.
