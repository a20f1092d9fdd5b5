# R1143: After `demote`, `--standby-password` waits for the next catalog change

**Found by** an independent model-run test of standbys, once.

**Cause.** A gateway applied the password when it loaded a catalog, and a demotion commits none.

**Fix.** The first strict read that finds a standby applies it to the cached catalog. A new version is no option, since a standby's versions are its primary's.

**Test.** `ArchiveTest.appliesStandbyPasswordFromDemotionUntilPromotion`.
