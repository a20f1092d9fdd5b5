# S3: a partitioned gateway accepts an old password and a dropped user

**Found by** an independent model-run test of the documented limits.

**How it showed.** 15 s after `DROP USER`, the user fetched from an open cursor and ran a query with `max_staleness = '1h'` on a gateway that was cut off from the
sequencers. A SQL login with an old password on such a gateway kept full access after the partition.

**Cause.** Logins, bounded reads, `AS OF` reads and cursors used the cached catalog, however old.

**Fix.** `CatalogCache` dates its catalog by the start of the last quorum read, which a probe repeats every 100 ms. Beyond 5 s, a bounded read is refused with
`staleness_exceeded`, an `AS OF` read first takes a quorum read, and cursors wait. Waiting keeps a SQL feed alive through an outage of the sequencers, in which it
gets no events anyway. HTTP feeds close, and `/health` fails. A SQL session that logged in under the cached catalog ends when a newer one has another password.
`/v1/status` and `/metrics` stay available, since they show no rows and an operator needs them then.

**Cost.** Bounded reads stop 5 s into an outage of the sequencers, whatever their bound. Within those 5 s a cut-off gateway still serves a revoked user. Using the
writers' lease of 100 ms would close that window, but would refuse bounded reads during every election, and make an idle gateway ask the sequencers for each.

**Tests.** `GatewayPartitionTest`, and pgwire's `AccessTest` for the login.
