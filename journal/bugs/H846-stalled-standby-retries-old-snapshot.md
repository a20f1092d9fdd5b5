# H846: A stalled standby gives no reply to a query of a pool's view and a newer table

**Found by** an independent model-run test of the fixes to archives.

**Cause.** The query got the pool's last step, which precedes the table. It then waited for the table's catalog, which was already active, and chose the same timestamp again.

**Fix.** While a standby imports nothing, every wait for a catalog or a view fails with `unavailable`. That also ends a wait for a backfill that cannot continue.

**Tests.** `StalledLogReadTest.endsWaitsForLaterCatalogInStandbyThatImportsNothing`.
