# R72: deleted Kafka records that return are a gap, or are applied

**Found by** an independent model-run test of the fixes of L38 and L39, which caused it.

**How it shows.** A source has started after a partition's deleted records. When the broker gets them back, the source reports a gap. If it has reported their offsets as lost before, `ACCEPT GAP` applies them.

**Cause.** The source has no fingerprint of a record that it never read, so it takes any record at that offset for a refill.

**Failed attempt.** With the deletion, the source saved the leader epoch and the time. It took a record at that offset for the deleted one if the leader's epoch had risen, and the record's own epoch and timestamp were
not after the saved ones. A restored controller reuses epochs and a producer chooses its timestamps, so a refill passed that check and its records were skipped ([L44](L44-replayed-refill-is-no-gap.md)). The attempt is undone.

**The gap stays.** Of a deleted record the source knows only the offset, and a refill can have every property of returned records. The broker's append time would be evidence only on topics
that are configured for it, and only with synchronized clocks. The gap is the result that loses nothing.

**Fix.** `ACCEPT GAP` never lowers a position; the operator names lower offsets with `AT`. Lowering it while the log still ends there was considered, and
rejected: the records may also return after the acceptance.

**Tests.** `AcceptedGapTest.repeatsNoDeletedRecordThatReturnsAfterItWasReportedLost` and `repeatsNoRecordThatReturnsAfterTheGapWasAccepted`.
