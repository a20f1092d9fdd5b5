# W824: with `max_staleness`, a query of the system catalogs ignored `min_timestamp`

**Found by** an independent model-run test of the clients. It was a rest of W593.

**How it showed.** On a lagging standby, `pg_matviews` lacked a view that the client had read.

**Cause.** Such a query takes no snapshot, and with a bound it used the cached catalog unchecked.

**Fix.** `SessionBinder.fetchCatalog` checks the bound and `min_timestamp` for it, as for [W823](W823-bounded-query-has-stale-parameter-types.md).

**Cost.** While output stalls beyond the bound, such a session cannot read the system catalogs either.

**Test.** `StaleDescriptionTest.readsTheSystemCatalogsThatAnotherGatewayHasCommitted`.
