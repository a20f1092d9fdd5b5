# S404: `CREATE SNAPSHOT` takes effect after `REVOKE` has returned

**Found by** an independent model-run test of clients.

**How it shows.** A `CREATE SNAPSHOT` that waited for a paused pool succeeded after its user's grant had been revoked.

**Cause.** The grant was checked only at the binding.

**Fix.** `SnapshotCommit` runs the statement's check before each attempt, and commits only under that catalog version; so does `DROP SNAPSHOT`.

**Tests.** `NamedSnapshotTest.checksAgainIfCatalogChangesBeforeCommit`.

The first version took a refused commit for its own earlier attempt if the lease's name existed. `HistorySimulationTest` found two sessions that both reported the same snapshot as created, so it now compares the root.
