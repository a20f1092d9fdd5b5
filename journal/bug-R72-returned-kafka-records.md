# R72: deleted Kafka records that returned were a gap, or were applied

**Found by** an independent model-run test of the fixes of L38 and L39, which caused it.

**How it showed.** A source had started after a partition's deleted records. When the broker got them back, the source reported a gap. If it had reported their offsets as lost before, `ACCEPT GAP` applied them.

**Cause.** The source has no fingerprint of a record that it never read, so it took any record at that offset for a refill.

**Fix.** With the deletion it saves the leader epoch and the time. Records return only with a restart or another replica, so under a later epoch. A record at that offset is the deleted one if the leader's epoch has risen,
and the record's own epoch and timestamp are not after the saved ones. The epoch alone would not do, since a restored controller reuses epochs.

**Cost.** A refill passes for the deleted records if the controller was restored too, the refill was written under a reused epoch with timestamps from before the deletion, and the epoch has since risen above the saved one.
Returned records with timestamps ahead of the gateway's clock are still a gap.

**Tests.** In `AcceptedGapTest`: `continuesAfterDeletedRecordsThatHaveReturned` and `reportsARefillOfDeletedOffsetsUnderALaterLeader`.
