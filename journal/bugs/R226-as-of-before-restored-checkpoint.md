# R226: After a restore, `AS OF` does not reach before the restored checkpoint

**Found by** an independent model-run test of the restore drill.

**How it shows.** After a restore to T, `AS OF` 40 s before T gets `timestamp_compacted`, with an oldest readable timestamp 22 s before T. `AS OF T` works for a minute.

**Cause.** From reading the code: `AsOfScans` reconstructs only timestamps within 60 s of the published one, which catches up with the clock at once.

**Status.** Open. The window should not count the catch-up, and `CheckpointRetention` must then keep its replay bases as long. The restored cluster would also need the checkpoints and the input of the minute before its own.
That is a change of the archive, of the retention and of the reads, for timestamps that are over 60 s old by the clock; restoring the earlier timestamp gives the same rows.

**Test.** `SuccessorLimitsTest.readsTableInMinuteBeforeRestoredTimestamp` is expected to fail.
