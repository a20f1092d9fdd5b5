# H67: a rescaling passes the log space check, and its checkpoint does not fit

**Found by** an independent model-run test of the fix of [H60](H60-rescaling-on-full-log-disks.md), on real processes.

**How it shows.** A view joins 80,000 orders to 4,000 products with a text of 20 KB, and the log disk has 480 MB free. Growth from 1 to 4 groups starts at once. Then no checkpoint
completed in over a minute, and 52 of 80 writes were refused.

**Cause.** `LogSpaceCheck` takes the new checkpoint to be as large as the old one's live bytes. Each shard stores a repeated long value once, so such values take more space as shards are added.

**Fix.** Each replica reports a bound on its long values: for each table, the smaller of the bytes in its cells and the shard's distinct values. The check before the switch adds the pending layout's
excess over the serving one. If that does not fit, the attempt ends, and the next one waits for that much space, or for 10 minutes. Multiplying the estimate by the growth in shards was rejected: it would
also defer rescalings of state without repeated values.

**Cost.** The excess is an estimate. With several tables that repeat values, a rescaling can wait for more space than it needs.

**The first reported shortfall was too small,** since it preceded that measurement, so an operator had to add space twice. The test had been changed to allow that, and an independent model-run review found it weaker.
Before a measurement, the status now adds an upper bound: the stored values times the shards into which one is split, but at most the bytes in all cells. It is 0 without repeats, and defers no attempt.
Measuring first was rejected, because an attempt retains its checkpoint and input on disks that are nearly full.

**Tests.** `FullLogDisksTest.checkpointsAfterARescalingThatCopiesRepeatedTextsToMoreShards` has its first form again: the growth and a checkpoint must follow once the first reported space is added.
`abandonsARescalingWithSpaceOnlyForTheOldCheckpointOfRepeatedTexts` has the check before the switch.
