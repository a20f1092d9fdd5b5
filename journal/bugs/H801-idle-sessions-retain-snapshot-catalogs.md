# H801: idle sessions and held cursors each kept a snapshot's catalog, and ended the gateway

**Found by** an independent model-run test of [H413](H413-snapshot-catalogs-exhaust-heap.md)'s fix.

**Cause.** Only a transaction counted the catalog. Its session's binder kept the last one afterward, and so did a cursor `WITH HOLD`.

**A wrong guess.** Open blocks with a copy seemed uncounted too, since 40 of them held 330 MB. They were counted, at 3.3 MB instead of 8: the first 2 MB were exempt, and the estimate omitted the columns' objects.

**Fix.** The binder forgets the catalog when its reservation ends, and a held cursor has a reservation of its own. The exemption is deleted, and the estimate includes the columns.

**Cost.** Every open transaction or held cursor on a named snapshot counts the whole catalog, also a small one.

**Test.** `SnapshotMemoryIT.readsManySnapshotsOfALargeCatalog`.
