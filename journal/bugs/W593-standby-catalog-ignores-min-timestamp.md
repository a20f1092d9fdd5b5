# W593: on a lagging standby, a query of the system catalogs ignored `min_timestamp`

**Found by** an independent model-run test of the fix of [R420](R420-lagging-standby-ends-clients.md): `pg_matviews` lacked a view that the client had read on the primary.

**Cause.** Such a query takes no snapshot, and only a snapshot checked the standby's lag.

**Fix.** The catalog that replaces the snapshot is fetched with the same check.

**Test.** `LaggingStandbyIT.reportsItsLagInsteadOfAnUnknownName`.
