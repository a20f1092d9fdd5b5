# R49: `bench` divided by zero without a materialized view

**Found by** an independent model-run test of the operator's tools, as a lead from reading.

**How it showed.** `bench` created the schema, sent traffic and ended with an `ArithmeticException`. It also executed a `SET` or `INSERT` of the schema file before refusing it.

**Cause.** `SubscriberMix` chose among no views, and the files were first bound after their execution.

**Fix.** `bench` binds the files before it connects. It refuses a workload without a materialized view, because it measures latency through a feed.

**Test.** `BenchIT.refusesAWorkloadWithoutMaterializedViews`.
