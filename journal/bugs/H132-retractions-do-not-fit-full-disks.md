# H132: deleting a join's rows needed as much disk as they had

**Found by** filling the log disks, and then shortening the retention of a joined table.

**Cause.** A checkpoint wrote the retractions as a new run, and only a later merge cancelled them. No such checkpoint fitted, so nothing was freed.

**Fix.** If the new rows retract over half of the stored ones, the checkpoint merges them with all runs, and writes only the remaining rows. They are counted
only if the new rows are that many, so ordinary checkpoints pay nothing.

**Limit.** A checkpoint still needs room for the smaller of the deleted and the remaining rows, because the old one must stay whole until it commits. A reserve for
the worst case, a quarter of the join's runs or more, would be unusable all the time. Deleting more rows now ends the stall.

**Tests.** `FullLogDisksTest.checkpointsAgainAfterTheRowsOfAJoinAreDeleted`, `DeltaTableTest.writesTheRemainingRowsInsteadOfMoreRetractions`.
