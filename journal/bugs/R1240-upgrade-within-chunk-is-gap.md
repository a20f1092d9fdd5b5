# R1240: an upgrade during an incremental snapshot is a false gap

**Found by** an independent model-run test of the fixes of the Debezium source.

**How it showed.** The source's tables were unavailable, although the snapshot used a signal table.

**Cause.** [W991](W991-read-only-snapshot-is-ahead-of-stream.md)'s fix needs an opening signal, which 0.2.0 had applied without noting it.

**Fix.** For 10 minutes of commit time after an upgrade or `start_offsets`, a closing signal suffices. In that time, the first chunk of a read-only snapshot can pass too.

**Test.** `DebeziumReplayTest.appliesAChunkWhoseOpeningSignalPrecedesStartOffsets`.
