# R69: a long rescaling took no checkpoint

**Found by** an independent model-run test of the workers, which compared the documents with those of an earlier build.

**How it showed.** Since [H22](H22-rescaling-restarts-without-bound.md)'s fix an attempt has no time limit, and no checkpoint was taken during one. The replay after a full restart grew without bound,
and a stale serving replica left its group with one replica until the attempt ended. Build 5d6bf181 ended the attempt after 5 minutes, or at once for a stale replica.

**Cause.** Every replica restored the newest checkpoint. Those of a new layout must all restore the same one, because a restore into another shard count restarts a backfill at that timestamp.

**Fix.** The serving layout takes checkpoints as usual. `Topology.rescalingBase` remembers the one that the pending layout began with, and its replicas use that until their layout has written its own, also after the switch.
Until then it is leased with its input, and committed failures stay in the topology. A rollback uses the newest checkpoint. Restoring the time limit was rejected, since a large cluster could then never be rescaled.

**Cost.** A rescaling shares the workers and the log nodes with the checkpoints. The stored topology has one more optional field. The input since the base is still retained, since the new layout replays it.

**Tests.** `InterruptedRescalingTest.takesCheckpointsDuringAnAttempt` and `restoresAfterTheSwitchWithoutACheckpointOfTheNewLayout`. `LongRescalingTest` asserted that the checkpoint stays, and now asserts
that it advances while the base and the pending layout's history survive. `abandonsAnAttemptThatMakesNoProgress` now checks the end of the attempt itself, because a checkpoint no longer shows it.
