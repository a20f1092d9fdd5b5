# R1420: the upgrade canceled a move between pools

**Found by** an independent model-run test of the upgrade, as a lead: it showed in two large runs, but not in a small one.

**How it showed.** A view that the upgrade rebuilds stayed in its former pool, and the gateway logged "Canceling the move ... its definition has a new meaning in this release".
It takes a target pool that has finished its backfill before the upgrade. On real processes, that repeats if the gateways of 0.2.0 are killed during the move.

**Cause.** A pool rebuilds a running view by failing it first. `ViewMover` took that failure for one of the move's backfill, since it was not older than the move.

**Fix.** A failure counts only if it is not older than the view's creation version either, which is the rule by which the workers rebuild. The waiting statement uses the same version.

**Test.** `UncheckedPoolTest.completesAMoveWhoseViewTheUpgradeRebuilds`.

**Cost.** None.
