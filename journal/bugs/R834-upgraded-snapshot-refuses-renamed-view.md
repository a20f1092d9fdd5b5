# R834: after the upgrade, a snapshot of 0.2.0 refused a view that was later renamed or dropped

**Found by** an independent model-run test of the clients.

**Cause.** A name that the current catalog lacks is bound in the snapshot's catalog, which was then checked for views that await the upgrade. A stored catalog is never upgraded, so that check always failed.

**Fix.** It is skipped for named snapshots, as it already was for current names.

**Test.** `ReleasedStorageIT.restoresEachLocation`.
