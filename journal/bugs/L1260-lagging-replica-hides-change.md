# L1260: a lagging replica let a transaction's DDL commit without its write

**Found by** an independent model-run test of the workers' fixes. The fix of [H23](H23-ddl-with-large-write-starves.md) for tables without a primary key caused it, before any release.

**How it showed.** Another session deleted a row of a migration's `UPDATE` during its commit. The gateway kept its earlier check, and the workers aborted the write beside the committed DDL.

**Cause.** The old versions of the changed chunks were read by a second request, at the earlier timestamp. A replica that had reached only that timestamp answered it, and knew no change.

**Fix.** One request at the new timestamp returns both versions, as for a keyed table.

**Test.** `PendingCatalogTest.keepsASlowCheckOfWritesWhileOtherRowsOfAKeylessTableChange`, whose replica now lags as far as each request allows.
