# H849: `promote --without-archive` of a local synchronous standby does not return

**Found by** an independent model-run test of the fixes to archives.

**Cause.** After the promotion, the command waited until the cluster served, which needs an archive in that mode.

**Fix.** In that case it returns at once, and names the next step.

**Tests.** `StandbyIT.returnsFromPromotionOfSynchronousStandbyWithoutArchive`.
