# W431: the Kafka sink writes records twice after its progress topic has lost its tail

**Found by** an independent model-run test of the Kafka connectors.

**How it showed.** The topic had the ids 1, 2, 2, 3 and no snapshot.

**Cause.** The sink checked only that the data topic had reached the offsets of the last progress record.

**Fix.** A committed record beyond them causes a snapshot too. A partition without a record since the last snapshot has the offset 0, so there the record's timestamp decides.

**Test.** `KafkaSinkIT.takesASnapshotIfItsTopicHasRecordsBeyondTheProgress`.
