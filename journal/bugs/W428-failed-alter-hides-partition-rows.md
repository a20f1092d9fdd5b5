# W428: a failed ALTER of an attached partition makes a mirror miss its rows

**Found by** an independent model-run test of the PostgreSQL connectors.

**How it showed.** The mirror had 2 of 4 rows and was `running`.

**Cause.** Equal `cmin` values of two catalog rows counted as proof that a table was created as a partition. PostgreSQL keeps `cmin` and `cmax` in one field, which an aborted update overwrites.

**Fix.** The proof needs `xmax = 0` in both rows. Otherwise a partition with rows causes a snapshot.

**What remains.** Freezing clears an aborted `xmax`. The attachment, the failed `ALTER` and a freeze of `pg_attribute` would all have to fall between two reads of the catalog.

**Test.** `NewPartitionTest`.
