# L401: pools disagreed on a transaction that shared its timestamp with `DROP TABLE`

**Found by** an independent model-run test of pools.

**Symptom.** A table had 140 acknowledged increments, and a pool's view of it 132, for good.

**Cause.** The vote aborts a transaction whose table is closed. A pool closes a dropped table when it activates that catalog, which a backfill delays.

**Fix.** No input shares the timestamp of a catalog change that invalidates input (`CatalogChange.excludesInput`). Only the leader evaluates that, so logs replay as before. Keeping the table open for its last timestamp was rejected: a replay would commit transactions that were refused.

**Detection.** From semantics revision 5 on, each shard adds the checksum of each vote's outcomes to a sum in its checkpoint. Heartbeats carry the sum at the last timestamp of each 5 s, and the coordinator releases the state of a pool that contradicts the default pool.

**Existing damage.** No earlier checkpoint has such a sum, so the tables of each earlier pool are compared with those of the default pool once; see L580. A new pool is seeded only from a checkpoint of revision 5, since an earlier seed would replay the old records and could disagree again.

**Cost.** Such DDL and waiting input take alternate timestamps. A pool that is rebuilt loses its cursors and history.

**A mistake in the test.** Its first form rarely made both requests wait for one timestamp, so one seed had no disagreement to detect. It now asserts whether a timestamp was shared.

**Tests.** `PoolAgreementTest`, and `ReleasedDamageIT` for the upgrade.
