# R74: a backlog with `TRUNCATE`, `GRANT` or `ALTER TABLE` was one transaction

**Found by** a model's review of [W43](W43-inherits-child-came-and-went.md)'s fix, which caused it.

**How it showed.** After a disconnection, 100 MB of small transactions were merged, and so were written in parts while the tables were unavailable.

**Cause.** Any new version of a table's `pg_class` row counted as the trace of a former `INHERITS` child.

**Fix.** It counts only if `pg_inherits` [has an index entry](../deleted-catalog-rows.md) with the table as its parent. That also protects the backlog at the upgrade, for which no version is saved.

**Tests.** `TransientHierarchyTest.appliesABacklogSinglyIfTheTableHasHadNoChild`. W43's tests now also vacuum `pg_inherits`.

**Reopened.** The index scan is [deleted](../postgresql-source-signature.md), so such a backlog is one transaction again.

No small fix is left, by reading. Without that scan, a new version of the `pg_class` row is the only trace of a child that came and went, and these statements leave the same one.
