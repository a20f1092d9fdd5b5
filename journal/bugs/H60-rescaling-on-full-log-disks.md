# H60: no checkpoint completes after a rescaling on half-full log disks

**Found by** an independent model-run test of the operator's tools, on real processes with 600 MB of state on log disks of 1000 MB.

**How it showed.** After growth to two groups, every checkpoint filled the disks and was abandoned. Over half of the writes got `disk_full`, and `DROP TABLE` freed nothing.

**Cause.** The first checkpoint of other shard ranges is a full one, and the old checkpoint stays until it commits. `Rescaler` ignored the log nodes' space.

**Fix.** A rescaling starts only if the median log node has room for its share of the checkpoint's live bytes beyond the 32 MB that it never gives to a checkpoint (`LogSpaceCheck`). A margin of 256 MB for input and history was rejected: it also deferred rescalings that succeed. Until then the old layout serves and writes increments. The check is repeated before the switch, and ends the attempt if it fails. Repair is not checked, nor is a layout whose shards differ from the checkpoint's, since growing back is how it recovers.

**Cost.** Growth, and a drain that shrinks the cluster, wait for space.

**A merge after lost workers** cannot wait. But a checkpoint belongs to shards, not to groups, so without room the merged groups keep the checkpoint's shards, and write increments. The checkpoint
records its shard count for that. A rescaling back to that count needs no space either. The serving layout's shard count would not do, since it is not the checkpoint's after an earlier merge or a recent switch.

The merge awaits the checkpoint's measurement. At first it took a pending one for a lack of room, which an independent model-run test noted by reading.

Groups have equal shard counts, so there may be fewer groups than live workers, and a worker runs more shards than it has threads until the next rescaling. Each shard has buffers of its own, so that is limited to 4 for each thread.

**Still open.** A merge beyond that limit, as of 5 shards onto 4 workers with one thread each, or from a checkpoint of 0.2.0; and space that is used up between a switch and its first checkpoint.
[Moving partitions](../partition-moves.md) would fix all, and has not been merged.

**Whether the fewer workers can hold the state** is not checked, as an independent model-run review noted. On real processes, three groups were merged onto one worker, which then had 145% of its memory budget and spill limit.
It answered reads correctly, suspended no view, refused an insert with `53000`, and the groups split again when the others returned. Without the kept shards, writes are refused too, with `disk_full`, and no checkpoint completes.
So a check would only choose between two refusals, and was not added. That run had free log disks, and did not fill the worker's own disk.

**Tests.** In `FullLogDisksTest`: `defersARescalingUntilItsFullCheckpointFits`, `abandonsARescalingIfTheSpaceForItsCheckpointIsUsedUp`, `rescalesIfTheFullCheckpointBarelyFits`,
`checkpointsAfterAMergeWithoutSpaceForAFullCheckpoint` and `checkpointsAfterAMergeOfUnreplicatedGroupsAndAfterTheirSplit`. `checkpointsAfterAMergeOfFiveGroupsWithoutSpaceForAFullCheckpoint` is expected to fail.

**Check.** An independent model-run test on real processes found that the check passes for some rescalings that do not fit: [H67](H67-rescaled-checkpoint-exceeds-its-estimate.md).
