# W774: a generated column is NULL if the snapshot had no row (open)

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** Each inserted row had NULL there.

**Cause.** No record then has the column, so it looks like one that exists only in Lockstep.

**Fix.** None yet. The confirmation in `CREATE SOURCE` names generated columns. Refusing every absent column would stop tables that have columns of their own.

**Test.** `DebeziumValueTest.neverStoresNullForAGeneratedColumnOfAnEmptySnapshot`, an expected failure.
