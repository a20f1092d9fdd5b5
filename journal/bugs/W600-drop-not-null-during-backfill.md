# W600: `DROP NOT NULL` can reach a plan that relies on the constraint

**Found by** a lead of an independent model-run test of schema changes.

**How it showed.** Only in plans; no run produced a wrong row. A join on a `NOT NULL` column has a plan that changes if the column becomes nullable. Beside a second view that
groups by that column, it has one that does not. While that second view backfills, the first plan serves.

**Cause.** The statement prepared a plan only if the newest one changed, and so assumed that the newest one is active.

**Fix.** A pool that has views of the table, and prepares nothing, must finish its backfills first.

**Attempts.** Twenty shapes of views got NULLs under a plan for `NOT NULL`, in four types, without a failure of an operator. So a dropped view that runs until a backfill ends needs
no wait.

**Cost.** `DROP NOT NULL` of a table with views waits for the backfills in their pools.

**Tests.** `LongBackfillTest.dropsANotNullOnlyAfterTheBackfill`.
