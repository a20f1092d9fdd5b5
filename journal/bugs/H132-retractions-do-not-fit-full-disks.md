# H132: deleting a join's rows needed as much disk as they had

**Found by** filling the log disks, and then shortening the retention of a joined table.

**Cause.** A checkpoint wrote the retractions as a new run, and only a later merge cancelled them. No such checkpoint fitted, so nothing was freed.

**Fix.** If the new rows retract over half of the stored ones, the checkpoint merges them with all runs, and writes only the remaining rows. They are counted
only if the new rows are that many, so ordinary checkpoints pay nothing.

**Limit.** A checkpoint still needs room for the smaller of the deleted and the remaining rows, because the old one must stay whole until it commits. A reserve for
the worst case, a quarter of the join's runs or more, would be unusable all the time. Deleting more rows now ends the stall.

**An attempt that failed.** After an abandoned checkpoint, the writer counted for each run whether it cancels more new rows than it adds, and merged the new rows with only those runs. The idea was that a retention empties the oldest runs.
With the oldest half or every second row deleted, no checkpoint completed, as before: the rows were all in one run, so there was nothing to select. Tiering leaves most rows of any table in one or a few runs.
It was not kept. What would fit is a bitmap of the deleted rows of each run, which is a new format that every lookup and merge must apply.

**Tests.** `FullLogDisksTest.checkpointsAgainAfterTheRowsOfAJoinAreDeleted`, `DeltaTableTest.writesTheRemainingRowsInsteadOfMoreRetractions`. `checkpointsAgainAfterHalfOfTheRowsOfAJoinAreDeleted` is expected to fail.
