# W411: after `DROP DEFAULT`, a running Java producer stores errors

**Found by** an independent model-run test of schema changes.

**How it showed.** A producer omitted a `NOT NULL` column with the default `now()`. After `DROP DEFAULT` its inserts were acknowledged with an error in that cell. A nullable column
silently got NULL.

**Cause.** A writer leaves such a default to the workers, which evaluate the column's current one.

**Fix.** The writer sends a fingerprint of the default in place of the value; see [W596](W596-changed-default-with-equal-fingerprint.md). `TableUse` refuses the insert with `history_mismatch`
unless the current default has it. An HTTP line gets `unavailable`. The first reproduction accepts a refusal, but then fails in `Producer.close()`, which throws it again; it was
rerun without that call.

**Cost.** The producer ends, where it used to get the new default after `SET DEFAULT`.

**Tests.** `ConcurrentSchemaChangeTest.endsAProducerOnlyIfItsDefinitionHasLostItsMeaning`.
