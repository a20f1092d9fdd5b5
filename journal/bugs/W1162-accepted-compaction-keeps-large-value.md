# W1162: after `ACCEPT GAP` for compacted records, a row keeps its old large value

**Found by** an independent model-run test of the Kafka connectors, as a lead.

**How it showed.** With a scripted broker, an update with a placeholder kept the value from before the removed update.

**Cause.** [W986](W986-compaction-keeps-old-large-value.md)'s fix applied only with `allow_compaction`.

**Fix.** It applies to all compacted offsets that a source passes.

**Test.** `RecordGapTest.keepsNoUnchangedValueAfterAnAcceptedCompaction`.
