# R34: a Kafka record above 64 MiB that shared its batch could not be passed

**Found by** an independent model-run test of H9's fix, which caused it.

**How it showed.** With `on_error = reject`, the source failed for good at the batch, and `start_offsets` did not pass it.

**Cause.** The client's iterator stops at such a record, and the source assumed that it has a batch of its own.

**Fix.** The source reads that batch again from its decompressed stream, and skips the record's bytes.

**Cost.** Such a batch is decompressed twice.

**Test.** `OversizedRecordTest`.
