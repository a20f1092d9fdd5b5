# W596: a running Java producer silently gets a changed default of `now()`

**Found by** an independent model-run test of the fixes of transactions.

**How it showed.** After `now()` became `date_trunc('day', now())`, the producer stored the new default. So did an old definition's insert behind a new one's in the same segment.

**Cause.** The fix of W411 identified a default by its value at time 0, and read only a group's first row.

**Fix.** The word in place of the value is a hash of the default's expression, and all rows must have the current one.

**Cost.** Widening the type of such a column changes its default's expression, and so also ends the producers that omit it.

**Tests.** `ConcurrentSchemaChangeTest.endsAProducerOnlyIfItsDefinitionHasLostItsMeaning` and `checksTheDeferredDefaultOfEachInsertOfASegment`.
