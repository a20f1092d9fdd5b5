# W62: a point query AS OF read a plain view that was created later

**Found by** an independent model-run test of the clients.

**How it showed.** After `CREATE OR REPLACE VIEW`, a Java query `... WHERE id = 1` as of an earlier timestamp gave the new definition's value.

**Cause.** `PointQueries` binds against the newest catalog and checked only the scanned relation. A plain view is inlined, so nothing checked it.

**Fix.** The shortcut declines every `AS OF` read, and its own check for recreated tables is deleted.

**Cost.** Such a query takes a session, as any other query does.

**Test.** `DroppedRelationReadTest.refusesALookupInAPlainViewThatWasCreatedLater`.
