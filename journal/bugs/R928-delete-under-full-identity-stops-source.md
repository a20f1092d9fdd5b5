# R928: a delete under REPLICA IDENTITY FULL stops a new Debezium source

**Found by** an independent model-run test of the fix of [W773](W773-identity-index-with-default-key.md), which caused it.

**How it showed.** The first delete was malformed until `replica_identity_confirmed`.

**Cause.** Any deleted row with values besides its key counted as ambiguous.

**Fix.** For a key column that the old row lacks, Debezium writes the default of its schema, or else its type's fallback. The schema of the record's key names those defaults, so a key that has neither is the row's own.

**What remains.** The confirmation is still needed for a key that is 0, empty or its default, for keys without a schema, and for the deletion of a key in the transaction that inserted it. Their records equal those of the wrong case.

**Test.** `DebeziumWriterTest.refusesADeletionOnlyIfItsKeyMayBeADefault`.
