# W50: a `bpchar` parameter missed a `varchar` with trailing spaces

**Found by** an independent model-run test of the clients.

**How it showed.** With the rows `'EUR'` and `'EUR '`, `DELETE ... WHERE currency = $1` deleted one, and PostgreSQL both. pgjdbc sends that type for `Types.CHAR`.

**Cause.** The fix of W20 trimmed the parameter and made it text. PostgreSQL compares a `bpchar` with a `varchar` or an untyped constant as `bpchar`, which
trims both sides.

**Fix.** The parameter has the type `PADDED_TEXT`, and such a comparison trims both operands. Refusing the type, as for `N'...'`, would have broken programs
whose values have no trailing spaces. Still open: `CASE`, `COALESCE`, arrays and set operations lose the type, and it is returned without its padding.

**Cost.** Such a comparison with a `varchar` key scans, as in PostgreSQL ([R51](bug-R51-bpchar-key-scans.md)).

**Test.** `ParameterTypesTest.comparesABpcharWithoutTrailingSpaces`; `comparesABpcharBelowCoalesceWithoutTrailingSpaces` is an expected failure.
