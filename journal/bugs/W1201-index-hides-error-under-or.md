# W1201: an index hid the error of an alternative whose indexed column is NULL

**Found by** an independent model-run test of the SQL fixes.

**How it showed.** `(10 / quantity > 1 AND rank = 3) OR rank = 4` returned rows with an index on `rank`, and failed without it for a row whose `rank` is NULL.

**Cause.** A query's NULL conjunct hides an error only in the outermost conjunction, but its lookups omitted NULL at every level.

**Fix.** An alternative that can fail is looked up as for a write, with its NULLs.

**Cost.** Such a query scans its table if the column has over 32,768 NULLs on a shard.

**Test.** `IndexTest.reportsTheErrorOfAnAlternativeWhoseIndexedColumnIsNull`.
