# W50: a `bpchar` parameter missed a `varchar` with trailing spaces

**Found by** an independent model-run test of the clients.

**How it showed.** With the rows `'EUR'` and `'EUR '`, `DELETE ... WHERE currency = $1` deleted one, and PostgreSQL both. pgjdbc sends that type for `Types.CHAR`.

**Cause.** The fix of W20 trimmed the parameter and made it text. PostgreSQL compares a `bpchar` with a `varchar` or an untyped constant as `bpchar`, which
trims both sides.

**Fix.** The parameter has the type `PADDED_TEXT` and keeps its padding. Comparisons, grouping and sorting trim it, and so does a conversion to another type;
`LIKE`, `~`, `concat` and `octet_length` do not. The common type of strings is the first one (`ELSE` first), and an untyped parameter can become `bpchar`.
In a statement with such a parameter, `StringTypes` also tells `varchar` from `text` as PostgreSQL does; other statements keep their types, so no stored view changes.
A materialized view's column compares by the type that the catalog shows, which is `text` for a mix of `varchar` and `text`.

**Attempts that failed.** A first fix trimmed the value on arrival and handled only direct comparisons. A model-run test of it showed that `COALESCE`, `CASE`, arrays,
`UNION`, `VALUES` and untyped parameters lost the type. Refusing the type, as for `N'...'`, would have broken programs whose values have no trailing spaces.

**Cost.** A comparison with a `varchar` key is no single lookup ([R51](R51-bpchar-key-scans.md)). `min` and `max` of a `bpchar` got `0A000` until [R70](R70-extremum-of-bpchar-refused.md).

**Test.** `ParameterTypesTest.comparesABpcharWithoutTrailingSpaces`, `comparesABpcharBelowCoalesceWithoutTrailingSpaces`, `infersATypeBesideABpchar` and
`sortsBpcharsWithoutTrailingSpaces`. Of 151 statements compared with PostgreSQL, only `max` and a `LIMIT` without `ORDER BY` differed.
