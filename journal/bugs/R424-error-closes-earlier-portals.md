# R424: an error under a savepoint closed earlier portals

**Found by** an independent model-run test of the client interfaces.

**How it showed.** A pgjdbc result with a fetch size got `34000` after another statement had failed and its savepoint was rolled back.

**Cause.** Any error closed all portals.

**Fix.** A portal records the savepoint count, as a cursor does. An error closes only the portal that failed and those since the last savepoint, a `ROLLBACK TO` those since its savepoint, and the others get `25P02` while the block has failed.

**Cost.** None.

**Test.** `PortalSavepointTest`.
