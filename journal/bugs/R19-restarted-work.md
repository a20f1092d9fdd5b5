# R19: an abandoned restore, and backfills that restart

**Found by** independent model-run tests of the workers and the views, as leads without scripts.

**A restarted worker abandoned its restore** with checkpoints every 2 s. The reply to its first heartbeat names the checkpoint to load, but its lease began only with a later heartbeat that
names a replica. A live worker without a replica now holds a lease on everything, as an unobserved one does. The cause is from reading; the lead's run was not repeated. Test: `ReplicaLeasesTest`.

**DDL that changes the plan restarts a running backfill,** so a steady stream of it kept a large `CREATE` from finishing. A shard has one pending plan; a queue of them would
change the activation timestamps of logged catalogs, and delay every `DROP` behind a backfill. The gateways queue instead: once a backfill has run for a minute, DDL that creates a view waits for it before
its commit, as it did after its commit. Drops are finite without creations. Waiting from the first second was rejected, because concurrent `CREATE`s would no longer share one scan.
Tests: `LongBackfillTest`, `TimelineTest`.

**Not fixed.** A transaction with writes does not wait, because its snapshot and its prepared writes would expire, and neither does one that replaces a backfilling view. `ShardTest.finishesABackfillWhileOtherViewsAreCreatedAndDropped` is its expected failure.
A wait before the writes are prepared was rejected too: their row counts and the ids of their new tables would often be outdated by then, so transactions that commit today would get `40001`
(`LongBackfillTest.commitsANewViewWithWritesOnlyAfterTheBackfill` is an expected failure).
Concurrent `CREATE`s also plan again after each conflict, so their total work is quadratic in their number (`ConcurrentCreateTest` is an expected failure).

Unrelated DDL has since stopped restarting a backfill, and overtakes it; see [overlapping backfills](../overlapping-backfills.md). The expected failures are about views that share operators.
