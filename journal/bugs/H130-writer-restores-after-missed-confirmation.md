# H130: a writer that had missed a confirmation restored

**Found by** computing the input of a 200 s outage while state was in runs.

**Cause.** A replica can confirm a checkpoint only between its mark and the next one. One that marked again before it heard of the commit kept reading
older runs. The coordinator checked only that a report's base was retained, so such a writer stopped instead of referring to them. If both replicas did, all workers rolled back.

**Fix.** The writer extends the checkpoint that it has confirmed and leases, keyed chains included, and names it in its report. The coordinator commits the report only
while that lease exists, under the same compare-and-set that removes leases. The writer still restores if the lease has expired.

The name comes from the shard. The event loop's record was wrong if a confirmation arrived while the shard had a capture open, as after a change of the writer.

**Rejected.** Confirming any of several marks needs one more range in every bucket, and one more set of dirty bits, for each open mark.

**Tests.** `OffloadedStateTest.writesCheckpointsWithoutARestoreAfterMissingAConfirmation`, `DeltaTableTest`, `CheckpointSchedulerTest`.
