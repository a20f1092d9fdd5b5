# W58: a copy of a running cluster took the original's sink tables

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** A copy from a snapshot of the disks ended the original's sessions during a large change, and wrote its own rows.

**Cause.** An attempt ended the sessions of every epoch in its history. The original's current epoch is in such a copy's history.

**Fix, in part.** An attempt first reads the claims without a lock, and ends those sessions only if none is foreign. It takes a foreign cursor after 12 s instead of 4 s, which
covers the move of the original's sink to another gateway.

**Not fixed.** An original that is disconnected for longer looks to the copy like the history that a restore has discarded. One that has not committed since the copy was taken, or
has begun a snapshot in a shared epoch, looks like a paused gateway of the copy. Telling them apart needs an operator's decision after every restore, which was not attempted.

**Cost.** After a restore, a sink starts 8 s later.

**Tests.** In `ClusterCopyTest`: `leavesASessionOfItsOwnHistoryOpenWhileTheCursorIsForeign` and `waitsWhileTheSinkOfACopyMovesToAnotherGateway`.
`waitsWhileACopyIsDisconnectedForAnHour` is the expected failure.
