# H60: no checkpoint completes after a rescaling on half-full log disks

**Found by** an independent model-run test of the operator's tools, on real processes with 600 MB of state on log disks of 1000 MB.

**How it showed.** After growth to two groups, every checkpoint filled the disks and was abandoned. Over half of the writes got `disk_full`, and `DROP TABLE` freed nothing.

**Cause.** The first checkpoint of other shard ranges is a full one, and the old checkpoint stays until it commits. `Rescaler` ignored the log nodes' space.

**Fix.** A rescaling starts only if the median log node has room for its share of the checkpoint's live bytes beyond the 32 MB that it never gives to a checkpoint (`LogSpaceCheck`). A margin of 256 MB for input and history was rejected: it also deferred rescalings that succeed. Until then the old layout serves and writes increments. The check is repeated before the switch, and ends the attempt if it fails. Repair and merges are not checked, nor is a layout whose group count differs from the checkpoint's, since growing back is how it recovers.

**Cost.** Growth, and a drain that shrinks the cluster, wait for space.

**Still open.** A merge after lost workers cannot wait, and needs the same full checkpoint. Space that is used up between the switch and the first checkpoint has the same effect. Increments across shard ranges would fix both; that was not attempted.

**Test.** `FullLogDisksTest.defersARescalingUntilItsFullCheckpointFits`, `abandonsARescalingIfTheSpaceForItsCheckpointIsUsedUp` and `rescalesIfTheFullCheckpointBarelyFits`. `checkpointsAfterAMergeWithoutSpaceForAFullCheckpoint` is expected to fail.

**Check.** An independent model-run test on real processes found that the check passes for some rescalings that do not fit: [H67](H67-rescaled-checkpoint-exceeds-its-estimate.md).
