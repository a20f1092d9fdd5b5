# S2: a request outlives its credentials

**Found by** independent model-run tests of the clients and of the documented limits, and a model-run design review.

**How it showed.** A request whose body arrived after a password change got a token for a year, signed with the new verifier. One that spanned `DROP USER` and
`CREATE USER` ran as the new user. An open upload kept writing with a revoked or expired token. A gateway that was paused across a password change opened a feed
for the old password, which never ended. A pending SQL login became the recreated user.

**Cause.** Authentication produced only a name. Everything later looked that name up in a newer catalog, and took the user and verifier that it found there.

**Fix.** `Principal` keeps the user as authenticated, the catalog version and the token's identity. `checkCredentials` compares them with a newer catalog after a
body is read, after each strict catalog read, before a query's results, for each segment of an upload, and every second of a feed. SQL sessions, feeds and ingest
streams of all three ports get the login's catalog version (`Login`) instead of reading one later. The SQL and Java client ports check the verifier again when the
proof arrives.

**Cost.** `/v1/tokens` takes a quorum read, and `/v1/sql` takes one unless the gateway holds its catalog lease.

**Tests.** `CredentialLifetimeTest`, and pgwire's `AccessTest` for the SQL port.
