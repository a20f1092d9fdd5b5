# W411: after `DROP DEFAULT`, a running Java producer stores errors

**Found by** an independent model-run test of schema changes.

**How it showed.** A producer omitted a `NOT NULL` column with the default `now()`. After `DROP DEFAULT` its inserts were acknowledged with an error in that cell. A nullable column
silently got NULL.

**Cause.** A writer leaves such a default to the workers, which evaluate the column's current one.

**Fix.** The writer already sends the default's value at time 0. `TableUse` refuses the insert with `history_mismatch` unless the current default uses `now()` and has that value.
An HTTP line gets `unavailable`. A change between two such defaults that agree at time 0, as from `now()` to `date_trunc('day', now())`, gives the new default.

**Cost.** The producer ends, where it used to get the new default after `SET DEFAULT`.

**Tests.** `ConcurrentSchemaChangeTest.endsAProducerOnlyIfItsDefinitionHasLostItsMeaning`.
