# R1381: DDL with an `UPDATE` of a table with a retention got `40001` without a concurrent transaction

**Found by** an independent model-run test of the core. With `CREATE OR REPLACE`, 35 of 60 attempts failed, and every attempt beside an unrelated backfill.

**Cause.** Rows may expire at any timestamp, so such a commit must directly follow the one at which it has paused the input. The leader still issued a timestamp for each control record, such as a backfill's step.
[R416](R416-lagging-pool-fails-migration.md) was the same mistake with a pool's barrier.

**Fix.** During a pause, only a catalog change gets a timestamp. A waiting control record goes with it, or follows the pause.

**Cost.** Backfills and other control records wait for up to 500 ms at each pause.

**Test.** `SequencingTest.defersAControlRecordToAChangeThatMustFollowItsPauseDirectly`.
