# H417: one gateway's wrong clock locks a sink's target

**Found by** an independent model-run audit of the documented caveats.

**How it showed.** A copy's `RESUME` ran on a gateway that was a day ahead. The original's `RESUME`s then changed nothing.

**Cause.** Only wall times ordered the claims.

**Fix.** A paused sink notes its owner's time, and the task that a later `RESUME` starts claims a higher one. The note is in memory: it is renewed every 5 s, and if the sink moves at that moment, a second `RESUME` works.

**Rejected.** The cluster's timestamp is behind in a restored cluster that is catching up, and would not unlock a target that is locked already.

**Test.** `ClusterCopyTest.takesTheTablesOfACopyWhoseClockWasAhead`.
