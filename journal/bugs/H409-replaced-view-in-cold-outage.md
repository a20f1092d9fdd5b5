# H409: in an outage of cold storage, a replaced view stops all views

**Found by** an independent model-run test of cold storage.

**How it showed.** `CREATE OR REPLACE MATERIALIZED VIEW` was admitted, and no timestamp was published until the location returned.

**Cause.** `ColdScans` selected views by their activation version, which a prepared plan keeps.

**Fix.** It also checks the inputs of replaced views, and of the views of a table that loses a `NOT NULL`.

**Tests.** `ColdScansTest`.
