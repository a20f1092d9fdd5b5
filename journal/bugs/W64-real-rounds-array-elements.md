# W64: a `real` rounded the elements of an array

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** `rate = ANY (ARRAY[0.1, 0.5])` with a `real` selected a row that PostgreSQL does not, so a `DELETE` removed it.

**Cause.** Arrays followed the rule of `IN` lists, whose constants take their common type with the operand. An array has its own type, and compares with a `real` as a double.

**Fix.** Beside a `real`, the elements keep their type. For other operands the common type gives the operator's result, and lets a long list become a binary search.
The upgrade binds views again and rebuilds those that change.

**Cost.** None.

**Test.** `ScriptTest` with `real-arrays.sql`.
