# R113: a table of the same name in another schema causes a snapshot

**Found by** an independent model-run test of the connectors, on real processes. It is a regression from the fix of W80.

**How it showed.** With `a.orders` in the upstream, creating `b.orders` and writing it to a mirrored `regclass` column caused a snapshot. So did writing `a.orders` after `GRANT USAGE ON SCHEMA a`. The rows were right. Commit 5d6bf181 takes no snapshot.

**Cause.** If an object or its schema has been written since the slot's position, `CatalogIndexes.mayHaveSharedText` counts all index entries of the unqualified name, including those of live objects in other schemas that have not changed.

**Fix, in part.** For a qualified text, only the entries in the object's own schema count, unless another schema may have had its name.
A `GRANT` on such a schema that finds its page of `pg_namespace` full looks like that, so it can still cause one snapshot.

**Still open** for an unqualified text. Counting only the schemas of the search path caused W90, and was undone. `ObjectNameTest.takesNoSnapshotForAnUnqualifiedNameThatAnotherSchemaHas` is the expected failure.

**Test.** `ObjectNameTest.takesNoSnapshotForATableOfTheSameNameInANewSchema`; `noticesThatANameHasMovedToAnotherTable` has the cases that still need a snapshot.

**Check of the fix.** An independent model-run test on real processes found a stale name after a reload of `search_path` (W90).

**Closed.** [One signature](../postgresql-source-signature.md) has replaced the tracking of names: the source refuses `reg*` and `aclitem` columns. `UnsupportedTableTest.refusesAColumnThatContainsObjectNames` replaces the tests above.
