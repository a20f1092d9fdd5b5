# R114: a source repeats snapshots after a referenced role is altered

**Found by** an independent model-run test of the connectors, on real processes with a PostgreSQL 18 standby. It is a regression from the fix of W80.

**How it showed.** With 100 roles, `ALTER ROLE ... PASSWORD` and a new row with that `regrole` value left the mirror unavailable until `VACUUM pg_authid` on the primary.

**Cause.** An update on a full page of `pg_authid` adds an index entry. `CatalogIndexes.mayHaveSharedText` takes the old entry for another role of that name, also at the end of each snapshot. A standby or an idle slot retains it.

**Fix.** None has been attempted.

**Test.** `ObjectNameTest.takesNoSnapshotAfterAReferencedRoleGetsAPassword`, an expected failure.
