# H406: a query with many duplicate rows cannot be canceled

**Found by** an independent model-run test of resource limits.

**How it showed.** A held cursor, `COPY TO` or `CREATE TABLE AS` of a cross join ignored its timeout and a closed connection, and kept its carrier thread.

**Cause.** Each fetch has a new work budget, and 4,096 narrow rows cost less than its check interval.

**Fix.** `QueryMeter` adds up the work of a query's computations, and runs the check at the same interval.

**Tests.** `SessionResourcesTest.cancelsAResultOfManyEqualRows`.
