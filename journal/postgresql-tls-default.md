# The default TLS mode of PostgreSQL connectors

**Problem.** The default was libpq's `prefer`, which verifies no certificate and falls back to plaintext.

**Decision.** The default is `auto`, which is resolved at each connection: `prefer` for `localhost` and loopback addresses, and `verify-full` for anything else. Earlier builds stored `prefer`
explicitly, so their connectors keep it without a migration.

Resolving the default in `CREATE` was rejected: `ALTER ... SET (host = ...)` would carry a loopback's `prefer` to a remote host, and `primary_host` may be remote while `host` is not. No name is resolved for the decision,
since whoever can forge the server may forge DNS too. Without `sslrootcert`, `auto` uses the JVM's trust store; the driver would demand `~/.postgresql/root.crt` even for a public authority.

**Tests.** `LoginTest`, in which `127.1` stands for a remote host.
