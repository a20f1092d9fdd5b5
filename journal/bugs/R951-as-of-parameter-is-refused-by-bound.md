# R951: `AS OF $1` got `57P03` while `max_staleness` could not be met

**Found by** an independent model-run test of the fix of W823, which caused it.

**How it showed.** With paused workers, a named snapshot was readable by a literal timestamp, but not by a parameter.

**Cause.** `Parse` took a parameter for the absence of `AS OF`, and checked the bound.

**Fix.** It checks no bound for such a query, and fetches the catalog from the sequencers; see [W958](W958-as-of-parameter-query-has-stale-types.md).

**Test.** `StaleDescriptionTest.describesAQueryWithAnAsOfParameterWhileTheBoundIsExceeded`.
