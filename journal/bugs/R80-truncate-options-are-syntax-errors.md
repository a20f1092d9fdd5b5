# R80: `TRUNCATE ONLY` and `RESTART IDENTITY` were syntax errors

**Found by** an independent model-run test of SQL, by reading.

**Cause.** The parser did not know these options, so valid PostgreSQL got `42601`.

**Fix.** They and `TRUNCATE name *` are accepted, like `CASCADE` and `UPDATE ONLY`. No table has child tables or sequences, so they have no effect, as in PostgreSQL for such a table.

**Test.** `SqlSessionTest.truncatesWithTheOptionsThatHaveNoEffectHere`.
