# W1161: a raised `delete.retention.ms` hides removed tombstones

**Found by** an independent model-run test of the Kafka connectors, as a lead.

**How it showed.** With a scripted broker, a source passed compacted offsets after the value was raised while it was stopped.

**Cause.** The value was read once, when offsets were missing.

**Fix.** It is read every 10 s, and the lowest one since the source was last current is saved. A value that is lowered and raised again while the source is stopped leaves no trace.

**Test.** `RecordGapTest.passesNoCompactedOffsetsBecauseTheRetentionWasRaisedLater`.
