# R76: an upstream row of 30 to 32 MiB stopped a mirror without a gap

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** The source stayed `failed` with an error that named no table and no remedy. Its tables stayed readable and stale, and its slot retained WAL.

**Cause.** The source's limit for a row was above the gateway's limit for a segment, whose refusal was an ordinary failure. A Kafka record with such a change defeated `on_error = reject` in the same way.
By reading, two rows of 16 MB could also share a chunk if a committed transaction had to be sent first; that was not reproduced.

**Fix.** `SourceWriter` cuts a chunk directly after a large change, and checks its size. A mirror then saves a gap, and a Kafka source treats the record as malformed. A lower fixed limit would have refused rows that fit.

**Tests.** `LargeRowTest.savesAGapAtARowThatExceedsASegment` and `OversizedRecordTest.rejectsARecordWithAChangeThatExceedsASegment`.
