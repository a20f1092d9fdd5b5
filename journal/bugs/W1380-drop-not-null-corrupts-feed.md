# W1380: `DROP NOT NULL` and a NULL in one transaction made a feed wrong for good

**Found by** an independent model-run test of schema changes. Release 0.2.0 has it too.

**How it showed.** After `BEGIN; ALTER TABLE t ALTER b DROP NOT NULL; UPDATE t SET b = NULL ...; COMMIT`, a view with `sum(b)` read NULL, but its feed and history had 0.
Joins gained pairs of NULLs in the same way. A later `AS OF` from that history failed with `XX000`.

**Cause.** At the timestamp that adopts a prepared plan, the old sinks publish the deltas of all views but the replaced ones, since those have the same rows in both plans. The old operators rely on the constraint, and got the commit's NULLs.

**Fix.** The prepared plan also lists the views of each table that the transaction both writes and relaxes, so their delta is the difference between the sinks. Other writers cannot send a NULL before the next timestamp,
so a lone `DROP NOT NULL` needs none. A suspended view is not listed, since the workers would rebuild it. The workers and the formats are unchanged.

**Cost.** Such a transaction scans those views before it commits, and can exceed a limit as a replacement can. A subscriber or sink that already has a wrong delta needs a new snapshot; nothing marks such a history.

**Tests.** `PoolsTest.publishesTheNullsOfTheTransactionThatDropsANotNull`. `dropsANotNullAndWritesBesideASuspendedView` guards the exception, and also passes without the fix.
