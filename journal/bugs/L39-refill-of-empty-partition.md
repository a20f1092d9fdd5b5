# L39: a refill of a Kafka partition that was empty at its position was no gap

**Found by** an independent model-run test of the fixes of L27 and L38.

**How it showed.** A source started at offset 10 of a partition whose records had expired. While its gateway was down, the broker lost the partition and producers wrote 15
records. The source applied the last 5 and was `running`, without an error. An idle partition after `ACCEPT GAP` of deleted records was in the same state.

**Cause.** Such a partition has no fingerprint, and took the record before its position as its last one ([L24](L24-kafka-partition-without-fingerprint.md)), even if that offset had been absent.

**Fix.** The cursor saves that the offset before its position is deleted. If the log has that offset again, it is a gap.

**Cost.** A broker that gets deleted records back, as after a crash just after `DeleteRecords`, causes a gap at such a partition, whose `ACCEPT GAP` loses nothing. A refilled log
that is trimmed exactly to the position remains unnoticed, as in L20.

**Test.** `AcceptedGapTest.reportsARefillOfAPartitionThatWasEmptyAtItsPosition`.

That cost is [R72](R72-returned-kafka-records.md).
