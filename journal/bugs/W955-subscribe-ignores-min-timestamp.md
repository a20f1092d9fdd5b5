# W955: `SUBSCRIBE` ignored a `min_timestamp` of another history or of the future

**Found by** an independent model-run test of the fix of W836.

**How it showed.** A feed delivered this history's rows under a cursor that a query refuses.

**Cause.** The statements that name relations without a snapshot were bound without the session's options.

**Fix.** They all check `min_timestamp`, `EXPLAIN` too.

**Test.** `MinTimestampTest.refusesACursorOfAnotherHistory`, by `EXPLAIN`, which takes the same path.
