# W820: a Java replay was reported as not applied if its producer had outlived a default

**Found by** an independent model-run test of the clients. It was a rest of W413.

**How it showed.** A producer stored the old default after `SET DEFAULT`, as documented. Its successor replayed a transaction in which only some inserts give that column, and got `SEQUENCE_CONFLICT`.

**Cause.** A mismatch was softened only if the table had changed after the original, but the original may have any earlier definition.

**Fix.** If the table has lost a column, or has had another default for a column that the replay gives, a mismatch proves nothing, and gets `OUTCOME_UNKNOWN`. See [W821](W821-replay-after-old-schema-change-conflicts.md) for the record of defaults.

**Attempts.** Acknowledging this replay, as the finder's script first expected, needs to know for each insert whether a value was given. Without that, it would also acknowledge the replay of [W597](W597-replay-with-other-value-is-acknowledged.md).

**Cost.** Such a replay with other content never gets `SEQUENCE_CONFLICT`.

**Test.** `ConcurrentSchemaChangeTest.refusesNoReplayOfAProducerThatHasOutlivedADefault`.

**Failed first form.** It softened every mismatch on a table with a replaced default, also where only the key differed. `SchemaChangeTest` rightly expects a conflict there.
