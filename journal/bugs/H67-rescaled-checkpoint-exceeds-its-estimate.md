# H67: a rescaling passes the log space check, and its checkpoint does not fit

**Found by** an independent model-run test of the fix of [H60](H60-rescaling-on-full-log-disks.md), on real processes.

**How it shows.** A view joins 80,000 orders to 4,000 products with a text of 20 KB, and the log disk has 480 MB free. Growth from 1 to 4 groups starts at once. Then no checkpoint
completed in over a minute, and 52 of 80 writes were refused.

**Cause.** `LogSpaceCheck` takes the new checkpoint to be as large as the old one's live bytes. Each shard stores a repeated long value once, so such values take more space as shards are added.

**Fix.** Each replica reports a bound on its long values: for each table, the smaller of the bytes in its cells and the shard's distinct values. The check before the switch adds the pending layout's
excess over the serving one. If that does not fit, the attempt ends, and the next one waits for that much space, or for 10 minutes. Multiplying the estimate by the growth in shards was rejected: it would
also defer rescalings of state without repeated values.

**Cost.** The excess is an estimate. With several tables that repeat values, a rescaling can wait for more space than it needs.

**Test.** `FullLogDisksTest.checkpointsAfterARescalingThatCopiesRepeatedTextsToMoreShards`. As an expected failure it required the switch with space for only the old checkpoint's size, which cannot hold the new one.
It now requires that the rescaling waits while checkpoints continue, and that a checkpoint follows the switch once the reported space is added.
