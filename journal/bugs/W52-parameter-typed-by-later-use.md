# W52: an untyped parameter took its type from a later use

**Found by** an independent model-run test of the fix of W41.

**How it showed.** In `$1::timestamp IN (SELECT ... WHERE value_date = $1)` the parameter was a timestamp, and in PostgreSQL a date, so the query returned
other rows. A use in an unreferenced `WITH` query did not count.

**Cause.** PostgreSQL analyzes the subquery of `IN`, `ANY` and `ALL` before the left operand. And types were read from the finished plan, which lacks unreferenced
`WITH` queries, the select list of an `EXISTS`, and branches that constant folding has removed.

**Fix.** The subquery's uses are ordered first, and each operator records its operands' types as soon as it is bound.

**Cost.** None beyond the preparation of a statement with untyped parameters.

**Test.** `ParameterTypesTest.infersTheTypeOfTheFirstUse`; PostgreSQL 15 confirmed the types of its new rows.
