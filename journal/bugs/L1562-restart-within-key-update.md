# L1562: a restart within an update of primary keys loses a row

**Found by** an independent model-run test of the fixes of the Debezium source, with Debezium 3.7.1.

**How it showed.** Kafka Connect was killed within such a transaction. The source committed 4,999 of 5,000 rows and was `running`, although the topic had every change. With several partitions, it reported a false gap.

**Cause.** A key update is a delete and an insert with one LSN. If Debezium's stored position is the delete, it resumes after both, with the delete's number. All later numbers and the count are then 1 too low.
The source passed one new change as a repetition, and its check compared only LSNs.

**Fix.** `AppliedChanges` tells the insert from its delete. A change of the open transaction that its partition has not applied is now applied even if its number is taken or beyond the count.

**What remains,** by reading. It is a gap instead if it has no key, follows a truncation, is in a topic that has got partitions, or reaches Kafka after all counted changes and the END record; in the last case the transaction was visible without it.
If several partitions have lost different parts of the originals, the source can wait before the transaction.

**Cost.** A transaction also waits for a fetch that its partitions are known to need, and each with a delete saves one more position.

**Test.** `DebeziumReplayTest.appliesTheChangesThatARestartWithinAKeyUpdateHasShifted`.
