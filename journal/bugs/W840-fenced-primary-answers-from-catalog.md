# W840: A fenced synchronous primary answers from its catalog

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** After a promotion, the old primary listed its old tables and snapshots, gave the final `42P01` for a new table, and acknowledged `DROP TABLE IF EXISTS`.

**Cause.** [W540's fix](W540-fenced-synchronous-primary-answers-stale-read.md) covered only reads that wait for a timestamp.

**Fix.** In that mode, each fetch of the catalog and each listing of the snapshots waits for a proof that the archive had no fence after the request. The leader numbers the states that it sends to the
archiver, which reports the newest one after which it has reached the archive's end.

Waiting for the next timestamp, as a read of rows does, was rejected: none is issued while DDL pauses the input or the workers' backlog is full, and a `DROP` must work then.

**Cost:** in that mode, 100 to 200 ms for each login, prepared statement and read of the catalog, and a few times that for DDL. On a busy machine, an unprepared query with a parameter took 332 ms against 214 without one, DDL 332 ms, and listing the snapshots 698 ms. An idle archiver reads two more objects in each step.

**Tests.** `StalledLogReadTest.refusesCatalogOfFencedSynchronousPrimary` and `readsCatalogOfSynchronousPrimaryWhileInputIsPaused`.
