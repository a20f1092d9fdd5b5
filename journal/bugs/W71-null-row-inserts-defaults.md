# W71: `"row":null` inserted a row of defaults

**Found by** an independent model-run test of the clients, by reading.

**Cause.** A field whose value is null counts as absent, except in the check that an insert has a `row`.

**Fix.** It is absent there too: the insert is refused, and an update or delete may have it. `"row":{}` still inserts the defaults.

**Test.** `JsonTransactionReaderTest.refusesAnInvalidChangeAndNamesTheCause`.
