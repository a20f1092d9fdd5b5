# H38: a copy of the cluster ended the sessions of the original's sink

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** While the copy's sink retried, the original could not commit a large change.

**Cause.** Each attempt ends the sessions that have its name, and a copy has the same one.

**Fix.** A sink's session is named after the cluster's epoch too, and an attempt ends only those of epochs in its own history.

That alone was worse: a large change kept the original's cursor still for over 4 s, and the copy took the tables. The owner's session therefore holds
an advisory lock, and a foreign cursor is taken only if no session that was active within 5 minutes has it.

**Cost.** An idle session of a history that a restore has discarded delays the takeover by up to 5 minutes.
[H42](H42-sink-waits-for-dead-session.md) and [W58](W58-snapshot-copy-takes-sink.md) correct this fix.

**Test.** `ClusterCopyTest.leavesTheSessionOfACopyOfTheClusterOpen` and `waitsWhileACopyOfTheClusterIsConnectedWithoutAdvancingTheCursor`.
