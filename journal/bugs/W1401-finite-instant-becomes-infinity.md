# W1401: a finite Java time was stored as `infinity`

**Found by** an independent model-run test of the clients, as a lead.

**How it showed.** An `Instant` of exactly `Long.MAX_VALUE` microseconds was accepted, and read back as `infinity`.

**Cause.** The conversion checked only that the microseconds fit a `long`. The largest one is the word of `infinity`, and the smallest are those of `-infinity`, NULL, errors and handles.

**Fix.** `Values` refuses these, as it does the times beyond them. `Instant.MAX` and `Instant.MIN` remain the infinities.

**Test.** `ValuesTest.refusesAFiniteTimeWhoseWordIsReserved`.
