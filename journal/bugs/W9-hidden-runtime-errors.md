# W9: a row's runtime error was hidden, and wrong rows were returned

**Found by** two independent model-run comparisons of views with PostgreSQL, from reading the planner.

**How it showed.** A top 2 showed the branch with rank 3 once a similar view existed, and so did the views over it. A duplicate
check omitted a row whose partition key failed to parse. `count(DISTINCT reference::bigint)` counted all invalid references as one
value.

**Cause.** In each case a failing row changes the results of other rows, but its error was raised only if the row itself reached
the output.

- In a family, a failing row passes a top-k in a partition of its own. An outer filter, a join or the filter of a reading view
  then dropped it. So did an `OFFSET`, which was found while writing the test.
- A row with an error in a partition key formed a partition of its own, which a `HAVING` or `LIMIT` dropped.
- `count` did not read a column that cannot be NULL, although it can hold an error.

**Fix.** A top-k is not lifted into a family if an offset, a filter or a join follows it, and a view that reads a lifted top-k
raises its checks first. A filter before every top-k, window and ordered aggregate raises errors in partition keys; in a family
the sink does. `count` reads any argument that may be an error. The operators are unchanged, so stored state keeps its meaning.

**Cost.** One more filter before each partitioned operator, one more measure for `count` or `avg` of a `NOT NULL` column outside
the primary key, and less sharing among top-k views with an outer filter.

**Tests.** `ScriptTest` with `hidden-errors.sql`, and `SharedOperatorTest`.
