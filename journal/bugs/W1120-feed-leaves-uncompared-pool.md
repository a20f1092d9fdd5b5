# W1120: a feed that left a wrong pool kept its rows

**Found by** an independent model-run test of the upgrade's fixes, as a lead from reading the code, before any release.

**Cause.** A pool of 0.2.0 may have wrong tables ([L401](L401-pools-disagree-beside-drop-table.md)). Its comparison ends only the cursors of that pool. A view that moved out earlier
continued its feeds with the deltas of right rows, so a subscriber or sink kept the difference for good.

**Fix.** `ViewMover` hands a view over only once its pool has been compared or released. Ending the feeds at such a move was rejected: nearly all pools are right, and the comparison takes seconds to minutes.

The first form required the pool to have a layout, which a restore removes until workers join. An independent model-run test noted that by reading; a checkpoint now suffices.

**Cost.** After the upgrade, a move out of a pool waits for that, and so for the pool's workers. A move that 0.2.0 has completed cannot be checked.

**Test.** `UncheckedPoolTest` shows the early move. No test has followed a subscriber out of a wrong pool.
