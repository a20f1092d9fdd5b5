# L4: a retention on a `timestamp` column ignored the time zone

**Found by** an independent model-run test that followed the manual as a user would.

**How it showed.** In `America/New_York`, a table with `booked_at timestamp DEFAULT now()` and a retention of 4 hours answered
`INSERT 0 1`, and the row never appeared. East of UTC, rows outlived their retention.

**Cause.** `TableRetention` had no zone. Workers, the PostgreSQL source and the benchmark's checker each compared the local
time with a cutoff in UTC.

**Fix.** The retention stores the zone of the session that names its column (catalog format 4), and all three use
`TableRetention.getCutoffMicros`. The expiry queue needs a cutoff that never decreases, so during the first pass of a repeated
hour the cutoff waits at that hour's start. A row is thus kept up to an hour longer once a year, and is never dropped early.
Refusing `timestamp` columns outside UTC was the alternative; pgjdbc sends the JVM's zone by itself, so that would have refused the manual's own example.

**Cost.** Two zone lookups per table and timestamp outside UTC. The zone of a stored retention is unknown, so it stays UTC until
`ALTER TABLE ... SET (retention_column = ...)`.

**Tests.** `RetentionZoneTest`, `CatalogFormatTest`.
