# R44: a copy of the cluster ended the sessions of the original's sink

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** While the copy's sink retried, the original could not commit a large change.

**Cause.** Each attempt ends the sessions that have its name, and a copy has the same one.

**Fix.** A sink's session is named after the cluster's epoch too, and an attempt ends only those of epochs in its own history.

**Cost.** The session of a history that a restore has discarded keeps its locks until its connection ends.

**Test.** `ClusterCopyTest.leavesTheSessionOfACopyOfTheClusterOpen`.
