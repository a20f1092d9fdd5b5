# R37: a periodic reload repeated snapshots without end

**Found by** a reading of the code in an independent model-run test of the connectors.

**How it showed.** A table without a TOAST table, which the publication does not name, is truncated and reloaded more often than a snapshot takes.
Each `TRUNCATE` that the source met at the start of a stream caused another snapshot.

**Cause.** A new file may hold writes from while the table was `UNLOGGED`. The first check of a stream had no streamed transaction that could show otherwise.

**Fix.** `RewriteVerifier` defers the check until the stream has delivered the transaction, and nothing is committed meanwhile. The proof is in
[W14](bug-W14-mirror-keeps-what-upstream-lacks.md).

**What is left.** A reload that the proof does not cover still causes a snapshot each time: above 256 MiB, with updates or savepoints, or without
`SELECT` on the whole table. A publication that names the table avoids it.

**Test.** `UnreportedChangeTest.needsNoSnapshotForRepeatedReloads`.
