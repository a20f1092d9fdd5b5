# H42: after a restore, a sink waited for a dead session

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** The machines lost power while the sink was in a `COPY`, and the disks were restored. The sink stayed `starting`, without an error.

**Cause.** Since [H38](H38-copy-ends-sink-sessions.md)'s fix, an attempt ends no session of an epoch that its history lacks, and it waited for that session's row locks without a timeout.

**Fix.** `StalledSessions` ends a session of the sink, of any epoch, that waits for its client in a transaction and makes no progress for 15 s. The claim has a lock timeout of 5 s, so
the sink reports the wait and examines the sessions again. TCP keepalive would not do: a proxy answers it.

**Cost.** Before PostgreSQL 14 a `COPY` reports no progress, so such a session is not ended. A copy of the cluster ends the session of an original that pauses for 15 s in a transaction.

**Test.** `ClusterCopyTest.endsASessionOfADiscardedHistoryThatHasStalledInACopyCommand`.
