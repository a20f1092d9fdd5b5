# H64: input that a checkpoint covered stayed on full log disks

**Found by** a model-run reading of the fix of H35. It is shown in the simulator, and was not run on real processes.

**How it showed.** A checkpoint covered 12 MB of input, and the next one lacked 6 MB of space. The input outlived its retention, and no checkpoint completed again.

**Cause.** On full disks, `WorkerCoordinator.releaseGarbage` drops the older checkpoints once no `AS OF` read needs them. It left the replay floor at the oldest, and only a new checkpoint raised that.

**First fix.** It raised the floor to 65 s before the newest checkpoint. The input of those 65 s had to stay, because one fence decided on input and on uncommitted feed history.
So did the file that the fence lay in, since compaction expected the fence to pass it soon.

**Fix.** [Write leases](../storage-leases.md) retain that history, so the floor rises to the checkpoint itself. A full disk compacts the file that the fence lies in once the fence has stopped.

**Tests.** `FullLogDisksTest.deletesCoveredInputThatLeavesNoRoomForACheckpoint` and `deletesCoveredInputThatSharesAFileWithLaterInput`.

**Check of the first fix.** An independent model-run reading found no fault, and a real cluster with abandoned checkpoints lost no row when all nodes were killed; that run ended before any input expired.
