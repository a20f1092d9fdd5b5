# L580: the upgrade deleted the history of every view in a pool

**Found by** an independent model-run test of the fixes for upgrades, before any release.

**Symptom.** After the upgrade from 0.2.0, `AS OF` was refused for an undamaged view with a `history_retention` of 90 days.

**Cause.** The first repair of L401 seeded every pool again, because no checkpoint of 0.2.0 tells whether a pool has decided differently. That traded a rare wrong view for a certain loss of history.

**Fix.** A pool without a known offset between its sum of votes and the default pool's stays in service, and both pools compute a checksum of all their tables. Each shard scans a bounded part after each step and adds the changes below its cursor, so no snapshot is held, and both sums exist at the same timestamps. Equal sums fix the offset. Only other sums release the pool. Comparing row counts was rejected, since a lost `UPDATE` keeps them.

**Cost.** After the upgrade, both pools read all tables once, also from cold storage. A wrong pool serves until then.

**Tests.** `TableChecksumTest`, `PoolAgreementTest.keepsAPoolWithoutAVoteOffsetWhoseTablesAreRight`, and `ReleasedDamageIT` for a wrong pool.
