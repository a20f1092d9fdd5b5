# W59: the system catalogs AS OF listed a recreated table twice

**Found by** an independent model-run test of the workers. After `DROP TABLE` and `CREATE TABLE`, `information_schema` and `pg_class` `AS OF` an earlier timestamp had the table and its columns twice.
They also listed a table that existed neither then nor now.

**Cause.** A regression from the fix for [R6](R6-as-of-refused.md). The catalog of an `AS OF` gets back the tables that were dropped later, beside the relations that have their names now, and the system catalogs list relations by id.

**Fix.** Such a catalog keeps the committed one from which it was derived, and the system catalogs list that, as they did before R6. One query can still join them with a dropped table.
Removing only the present holder of each name would have left the tables that were created after the timestamp, whose creation times are not retained.

**Cost.** None.

**Test.** `SnapshotCatalogTest.listsOnlyTheCurrentTablesAsOfAnEarlierTimestamp`.
