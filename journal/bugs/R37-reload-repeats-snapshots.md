# R37: a periodic reload repeated snapshots without end

**Found by** a reading of the code in an independent model-run test of the connectors.

**How it showed.** A table without a TOAST table, which the publication does not name, is truncated and reloaded more often than a snapshot takes.
Each `TRUNCATE` that the source met at the start of a stream caused another snapshot.

**Cause.** A new file may hold writes from while the table was `UNLOGGED`. The first check of a stream had no streamed transaction that could show otherwise.

**Fix.** `RewriteVerifier` defers the check until the stream has delivered the transaction, and nothing is committed meanwhile. The proof is in
[W14](W14-mirror-keeps-what-upstream-lacks.md).

That proof does not cover reloads above 256 MiB, or with updates or savepoints. But `SET UNLOGGED` creates and drops a table `pg_temp_OID`, which `TRUNCATE` does not, and its row in `pg_class`
[keeps its index entry](../deleted-catalog-rows.md). Without such an entry, a new file needs no proof.

**What is left.** A mirrored partition under `publish_via_partition_root` still needs the proof for each reload, since its `TRUNCATE` is not reported while an ancestor is published, also through its schema.

**Tests.** In `UnreportedChangeTest`: `needsNoSnapshotForRepeatedReloads`, `needsNoSnapshotForAReloadThatUpdatesItsRows` and `needsNoSnapshotForAReloadAfterARewrite`.
`needsNoSnapshotForAReloadOfAMirroredPartitionThatUpdatesItsRows` is the expected failure.

**Closed.** The source [refuses a table that is a partition](../postgresql-source-signature.md), and both proofs are deleted. The first case is back for a table that has no TOAST table and that the publication does not name:
each `TRUNCATE` costs a snapshot, and `last_error` says that `FOR TABLE` prevents it.

No small fix is left, by reading. For such a table, `TRUNCATE` leaves the same visible catalog rows as `SET UNLOGGED`, a write and `SET LOGGED`, which loses that write. Only the deleted proofs told them apart, and they gave wrong answers.
