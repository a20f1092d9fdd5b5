# L418: a script that fails with an ordinary error has dropped or created a snapshot

**Found by** an independent model-run test of the client interfaces, and two others.

**How it showed.** `DROP SNAPSHOT s; CREATE SNAPSHOT s WITH (retention = ...)` with an invalid retention got `22023`, and the snapshot was gone. A `CREATE SNAPSHOT` that got
`57014` could exist.

**Cause.** Both statements take effect at once, but did not count as commits, and the creation was awaited like a read.

**Fix.** A later failure of their implicit transaction or script gets `40003`, and so does a canceled creation. Refusing them in scripts would have broken the usual rotation.

**Cost.** A cancellation gets `40003` also early in the export, when it still abandons the snapshot.

**Tests.** `FailureAfterCommitTest`.
