# L38: `ACCEPT GAP` skipped records of a partition without a fingerprint

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** A source started on a partition whose records had expired. The broker lost it, and producers wrote 15 records before `ACCEPT GAP`. The first 10 never applied.

**Cause.** A partition keeps its position if its log has got its records back. Without a fingerprint, any log that was long enough counted as that.

**Fix.** A position after the named resume offset is kept only if a record has matched the saved fingerprint.

**Cost.** If such a log does get its records back, the source resumes at the named offset: it reads them, or reports a second gap if they are deleted.

**Test.** `AcceptedGapTest.readsTheRecordsThatRefillAPartitionWithoutALastRecord`.

That cost is [R72](R72-returned-kafka-records.md).
