# R886: a Java replay with the same numbers got `OUTCOME_UNKNOWN` after a change of their scale

**Found by** an independent model-run test of the fix of W413.

**How it showed.** After `ALTER COLUMN ... TYPE numeric(30,12)`, a restarted producer that replayed an applied transaction ended.

**Cause.** The hashes of the original and the replay were those of the words, which depend on the scale.

**Fix.** An integer or numeric column whose encoding differs between the retained versions of its table is hashed by its value, also in keys and addends.
After any other conversion the replay sets a value of another type, so it differs from its original, and still gets `OUTCOME_UNKNOWN`.

**Test.** `ConcurrentSchemaChangeTest.recognizesAReplayOfANumberWhoseColumnHasAnotherScale`.
