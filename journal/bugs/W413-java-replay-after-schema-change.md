# W413: a Java replay after a schema change is reported as not applied

**Found by** a model-run audit, and an independent model-run test of recorded histories. It was listed as R360.

**How it showed.** A restarted producer replayed an applied insert after `SET DEFAULT`, `DROP COLUMN` or a rewrite, and got `SEQUENCE_CONFLICT`.

**Cause.** The client encodes a replay with its new definition, and the gateway compared hashes of the encodings. A rewritten table also had a new identity.

**Fix.** For an altered table, the hash of a Java transaction omits dropped columns, and values that equal any of the column's retained defaults. A rewrite inherits the identity.
If the hashes still differ and a table has changed since the original, as for a value of a converted column, the commit gets `OUTCOME_UNKNOWN`.

**Attempts.** Leaving all defaults to the workers would make the encodings equal, but would change what running producers store, and cannot cover keys or dropped columns.

**Cost.** Within 10 minutes of a change, a replay with other content gets `OUTCOME_UNKNOWN` instead of `SEQUENCE_CONFLICT`.
So does one whose producer gives the column with the changed default a value in some inserts only; see [W597](W597-replay-with-other-value-is-acknowledged.md).

**Tests.** `ConcurrentSchemaChangeTest.recognizesAReplayThatOmitsTheChangedColumns` and the two tests after it.
