# R39: `bench` reported wrong rows for a column with `DEFAULT now()`

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With a transaction file that omits such a column, `bench` exited 1 on a correct cluster, and missed rows of 1970.

**Cause.** The workers fill in that default. `TableSample` expected the segment's placeholder.

**Fix.** It evaluates the default at the commit timestamp. A sampled column with such a default is filtered after that.

**Test.** `BenchIT.measuresAWorkloadFromFiles`, whose table now has such a column.
