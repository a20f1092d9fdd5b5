# L44: a Kafka refill with old event times was no gap

**Found by** an independent model-run test of [R72](R72-returned-kafka-records.md)'s fix, which caused it.

**How it showed.** A source had started after a partition's deleted records. The broker was restored with its controller, refilled by a producer that sets event times, and restarted. The source skipped five records and stayed `running`.

**Cause.** It took a record with an old leader epoch and an old timestamp for the deleted one.

**Fix.** That check is deleted. Any record at an offset that the source has seen deleted is a gap, as after [L39](L39-refill-of-empty-partition.md)'s fix.

**Cost.** R72 is open again, and its test is an expected failure.

**Test.** The third case of `AcceptedGapTest.reportsARefillOfDeletedOffsetsUnderALaterLeader`.
