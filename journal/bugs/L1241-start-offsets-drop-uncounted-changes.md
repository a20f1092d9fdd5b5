# L1241: with `start_offsets`, changes whose commits are missing are dropped

**Found by** an independent model-run test of the fixes of the Debezium source.

**How it showed.** After retention of the transaction topic, a source was `running` without those changes, instead of reporting a gap.

**Cause.** The first fix of [W1066](W1066-replay-before-start-offsets.md) took every change before the first END record for a repetition.

**Fix.** A repetition must also have been sent after that record.

**Test.** `DebeziumReplayTest.reportsAChangeWhoseCommitPrecedesStartOffsets`.
