# H64: input that a checkpoint covered stayed on full log disks

**Found by** a model-run reading of the fix of H35. It is shown in the simulator, and was not run on real processes.

**How it showed.** A checkpoint covered 12 MB of input, and the next one lacked 6 MB of space. The input outlived its retention, and no checkpoint completed again.

**Cause.** On full disks, `WorkerCoordinator.releaseGarbage` drops the older checkpoints once no `AS OF` read needs them. It left the replay floor at the oldest, and only a new checkpoint raised that.

**Fix.** It raises the floor to 65 s before the newest checkpoint, the highest value that a new checkpoint gives it. Nothing stored changes.

**Not fixed.** The input of those 65 s stays. The garbage fence follows the floor, and a blob's id has the uptime that its writer last heard of, so without a margin the fence could pass feed history from after the checkpoint.
So does the one file that the fence lies in: `Segment.hasReclaimableGarbage` expects the fence to pass it soon. Compacting it once the fence has stopped was not attempted.

**Tests.** `FullLogDisksTest.deletesCoveredInputThatLeavesNoRoomForACheckpoint`, and the expected failure `deletesCoveredInputThatSharesAFileWithLaterInput`.

**Check.** An independent model-run reading found no fault, and a real cluster with abandoned checkpoints lost no row when all nodes were killed; that run ended before any input expired.
