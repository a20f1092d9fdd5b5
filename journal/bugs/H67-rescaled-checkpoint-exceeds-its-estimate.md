# H67: a rescaling passes the log space check, and its checkpoint does not fit

**Found by** an independent model-run test of the fix of [H60](H60-rescaling-on-full-log-disks.md), on real processes.

**How it shows.** A view joins 80,000 orders to 4,000 products with a text of 20 KB, and the log disk has 480 MB free. Growth from 1 to 4 groups starts at once. Then no checkpoint
completed in over a minute, and 52 of 80 writes were refused.

**Cause.** `LogSpaceCheck` takes the new checkpoint to be as large as the old one's live bytes. Each shard stores a repeated long value once, so such values take more space as shards are added.

**Not fixed,** and not attempted. The check before the switch could use a size that the pending layout reports.
Multiplying the estimate by the growth in shards was rejected without a trial: it would also defer rescalings that fit, such as those of state without repeated values.

**Test.** `FullLogDisksTest.checkpointsAfterARescalingThatCopiesRepeatedTextsToMoreShards` is expected to fail.
