# W952: a query converted its parameter to a newer type than that of the view which it read

**Found by** an independent model-run test of the fix of W823.

**How it showed.** A view was created again with `date` for `timestamp` while its pool lagged. A bounded query with a parameter returned the rows of neither definition.

**Cause.** `Parse` uses the newest catalog, and the execution that of its timestamp. The types were compared only under `AS OF`.

**Fix.** They are compared whenever the query is bound against an earlier catalog than it was described by ([R959](R959-prepared-query-conflicts-with-unrelated-ddl.md)), also in a block. A difference is a retryable error.

**Test.** `StaleDescriptionTest.refusesAParameterThatWasConvertedByANewerDefinition`.
