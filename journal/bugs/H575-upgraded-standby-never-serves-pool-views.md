# H575: an upgraded standby never served the views of a pool

**Found by** an independent model-run test of the fixes for upgrades, before any release.

**Cause.** The first repair of L401 seeded every pool again. A standby follows its primary's backfill steps, which do not match a seed of its own (R196).

**Fix.** That of L580: a right pool is kept. A standby compares its pools by itself. If the primary's pool was wrong and is rebuilt, the standby must be created again, as after any rebuild.

**Test.** `PoolAgreementTest.keepsAPoolWithoutAVoteOffsetWhoseTablesAreRight`.
