# W833: after `ROLLBACK TO`, an added `NOT NULL` column was not checked

**Found by** an independent model-run test of the clients.

**How it showed.** A savepoint undid `ADD COLUMN` and `SET NOT NULL`. The next added `NOT NULL` column committed with NULL in every row, and joins then matched NULL with NULL.

**Cause.** A column's scan was remembered by its index, which the next added column took.

**Fix.** Only the scans of committed columns are remembered. Clearing them at `ROLLBACK TO` would have left the same mistake for indexes that concurrent DDL shifts. The scan of an added column ends at the first row.

**Repair.** A column that has NULLs from this needs `DROP NOT NULL`, a correction and `SET NOT NULL`.

**Test.** `PendingCatalogTest.checksAnAddedColumnThatHasTheIndexOfAnUndoneOne`.
