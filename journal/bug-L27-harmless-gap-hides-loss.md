# L27: a harmless Kafka gap hid a real loss

**Found by** an independent model-run test of L20's fix, which caused it.

**How it showed.** During an outage, retention deleted an idle partition's applied record and a busy one's unread records. The error named only the
former, and `ACCEPT GAP` skipped the latter unreported.

**Cause.** The first gap ended the attempt, and `ACCEPT GAP` moved every partition.

**Fix.** The error of a gap lists the missing offsets of every partition. If none is unread, the source saves that, and `ACCEPT GAP` moves no position
forward, so a deletion in between is a new gap.

**Cost.** One more request for offsets at a gap. `ACCEPT GAP` still applies to all partitions, so it also accepts a refill or compaction of one that
the error does not name.

**Tests.** `KafkaSourceIT.namesTheLostRecordsOfAPartitionBesideAHarmlessGapOfAnother`;
`SavedGapTest.reportsRecordsThatAreDeletedBeforeALosslessGapIsAccepted`.
