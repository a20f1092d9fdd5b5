# L1562: a restart within an update of primary keys loses a row

**Found by** an independent model-run test of the fixes of the Debezium source, with Debezium 3.7.1.

**How it showed.** Kafka Connect was killed within such a transaction. The source committed 4,999 of 5,000 rows and was `running`, although the topic had every change. With several partitions, it reported a false gap.

**Cause.** A key update is a delete and an insert with one LSN. If Debezium's stored position is the delete, it resumes after both, with the delete's number. All later numbers and the count are then 1 too low.
The source passed one new change as a repetition, and its check compared only LSNs.

**Fix.** `AppliedChanges` tells the insert from its delete. If the topic has one partition, a change of the open transaction that it has not applied is now applied even if its number is taken or beyond the count.

**What remains.** With several partitions it is a gap ([H1566](H1566-shifted-changes-in-several-partitions.md)). By reading, if the shifted change reaches Kafka after all counted ones and the END record,
the gap can follow a visible transaction that lacks it.

**Cost.** A transaction also waits for a fetch that its partitions are known to need, and each with a delete saves one more position.

**Test.** `DebeziumReplayTest.appliesTheChangesThatARestartWithinAKeyUpdateHasShifted`.
