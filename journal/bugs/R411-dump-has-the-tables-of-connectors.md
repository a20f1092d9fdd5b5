# R411: the dump of a cluster that had had a connector did not restore

**Found by** an independent model-run test of the client interfaces.

**How it showed.** The dump had `CREATE TABLE public."lockstep.connectors"`.

**Cause.** The system catalogs put every relation of the catalog into `public`.

**Fix.** They omit the connectors' tables, as they do the other system tables.

**Cost.** None.

**Test.** `CatalogChangeTest.listsNoTableOfTheConnectorsInTheSystemCatalogs`.
