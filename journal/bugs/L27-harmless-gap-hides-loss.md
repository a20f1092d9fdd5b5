# L27: a harmless Kafka gap hid a real loss

**Found by** an independent model-run test of L20's fix, which caused it.

**How it showed.** During an outage, retention deleted an idle partition's applied record and a busy one's unread records. The error named only the
former, and `ACCEPT GAP` skipped the latter unreported.

**Cause.** The first gap ended the attempt, and `ACCEPT GAP` moved every partition.

**Fix.** At a gap, `GapFinder` examines every partition with a dry run of its cursor, and `SavedGap` saves exactly what the message names: an offset
to resume at, or an offset before which records may be compacted. `ACCEPT GAP` applies only those. All other partitions keep their fingerprints, so
whatever was missed or has happened since is a new gap. A message is cut at 4,000 characters, so partitions that do not fit are not saved either.

A truncated partition resumes at the end that the error named; the nearest offset at the time of `ACCEPT GAP` would skip records written in between.
That would repeat records if the broker had got its log back meanwhile, so the named partitions are verified once more first.

**A first attempt** listed the missing offsets and saved only whether any were unread. `ACCEPT GAP` still removed all fingerprints and accepted
compaction up to every partition's end, so it passed the refills and compactions that offsets do not show.

**Cost.** One more fetch of each partition at a gap. One outage can need several `ACCEPT GAP`s: for over about 50 partitions, or for compaction beyond
a partition's first fetch. A gap that an earlier release saved names no losses, so it is reported again.

**Tests.** `AcceptedGapTest`; `KafkaSourceIT.namesTheLostRecordsOfAPartitionBesideAHarmlessGapOfAnother`;
`SavedGapTest.reportsRecordsThatAreDeletedBeforeALosslessGapIsAccepted`.
