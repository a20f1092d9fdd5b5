# W409: after DDL in its transaction, `AS OF` reads with the current definitions

**Found by** an independent model-run test of snapshots.

**How it showed.** After any DDL in the block, `AS OF` returned another table's rows after a swap, ran a replaced view's new query, or read old words in a new scale.

**Cause.** The query was bound against the pending catalog. The comparison with the snapshot was skipped for equal versions, and a catalog with restored relations has the newest
version.

**Fix.** A query at an `AS OF` snapshot is bound there, also after DDL; see [W590](W590-as-of-falls-back-to-own-names.md). The comparison of other queries has no shortcut. One transaction
can now recover several dropped tables.

**Tests.** `AsOfCopyTest.readsTheDefinitionsOfItsTimestampAfterOwnDdl`.
