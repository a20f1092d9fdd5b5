# R1461: a default that begins to fail while a Kafka source runs stores its error

**Found by** an independent model-run test of the fixes of the clients, as a lead. It was a rest of [R1102](R1102-failing-default-is-acknowledged.md).

**How it showed.** With a `NOT NULL` default that becomes NULL at a given time, a running source continued past that time instead of stopping at the record.

**Cause.** The default was checked with the time at which the source had connected.

**Fix.** `ChangeDraft` checks it with the time of the insert, as it now does for a request without a producer.

**Cost.** Each insert that omits such a column reads the clock, and the default is bound again once a millisecond.

**Test.** `RecordGapTest.stopsAtADefaultThatBeginsToFail`.
