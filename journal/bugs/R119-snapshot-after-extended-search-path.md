# R119: a schema that is appended to the search path causes a needless snapshot

**Found by** an independent model-run test of W92's fix, which caused it.

**How it showed.** The upstream reloaded `search_path = public, v2`, which changed no copied name. The first row that named `v2.orders` caused a snapshot,
with the reason that the object "was renamed, dropped or replaced". The rows were correct afterward.

**Cause.** The replication session prints `v2.orders` with the initial search path, and `ObjectNameVerifier.resolveNames` looks for that text with the current one.

**Fix.** None has been attempted. The source could reconnect when it sees another search path.

**Test.** `ReloadedSearchPathTest.takesNoSnapshotAfterASchemaIsAppended`, an expected failure.

**Closed.** [One signature](../postgresql-source-signature.md) has replaced the tracking of names: the source refuses `reg*` and `aclitem` columns. `UnsupportedTableTest.refusesAColumnThatContainsObjectNames` replaces the tests above.
