# W958: with `max_staleness`, a query with `AS OF $2` converted its other parameters to stale types

**Found by** an independent model-run test of the fix of R951, which had reopened W823 for such a query.

**How it showed.** Right after a view's replacement on another gateway, it returned a row too many.

**Cause.** To skip the bound, `Parse` used the cached catalog.

**Fix.** It fetches the catalog as for a strict query, which needs no worker.

**Cost.** That `Parse` waits while no sequencer leads.

**Test.** `StaleDescriptionTest.describesAQueryWithAnAsOfParameterByTheNewestDefinitions`.
