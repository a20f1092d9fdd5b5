# W1103: DDL between `Parse` and `Execute` left a parameter with its earlier type

**Found by** a model-run reading of the fixes of prepared statements.

**How it showed.** Another session changed a column from `date` to `timestamp` directly after the `Parse` of an unnamed statement. Its parameter was still read as a date, and so lost its time.

**Cause.** A statement keeps its types, as in PostgreSQL. There, however, the locks of `Parse` exclude such DDL until the transaction ends.

**Fix.** In the transaction that has prepared it, a statement gets `40001` if concurrent DDL has given a parameter another type. Integers and texts of another size keep their values, and do not count.

**Test.** `ConcurrentColumnChangeTest.refusesAParameterWhoseTypeHasChangedSinceItsParse`.
