# W428: a failed ALTER of an attached partition makes a mirror miss its rows

**Found by** an independent model-run test of the PostgreSQL connectors.

**How it showed.** The mirror had 2 of 4 rows and was `running`.

**Cause.** Equal `cmin` values of two catalog rows counted as proof that a table was created as a partition. PostgreSQL keeps `cmin` and `cmax` in one field, which an aborted update overwrites.

**Fix.** The proof needs `xmax = 0` in both rows. Otherwise a partition with rows causes a snapshot.

**A wrong guess.** A freeze seemed to defeat the fix. Without a slot, `VACUUM FREEZE` does clear the aborted `xmax` and keep the overwritten `cmin`, on PostgreSQL 15 and 18. But the source's slot holds `catalog_xmin`
before the attachment until the source confirms a later position, and no younger `xmax` is frozen. A source that confirms positions reads the catalog every 100 ms. A further check against the command of the `pg_inherits` row was therefore dropped.

**Test.** `NewPartitionTest`, with and without the freeze.
