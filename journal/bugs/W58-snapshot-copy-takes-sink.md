# W58: a copy of a running cluster took the original's sink tables

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** A copy from a snapshot of the disks ended the original's sessions during a large change, and wrote its own rows.

**Cause.** An attempt ended the sessions of every epoch in its history. The original's current epoch is in such a copy's history.

**First fix, since removed.** An attempt first reads the claims without a lock, and ends those sessions only if none is foreign. It takes a foreign cursor after 12 s instead of 4 s, which
covers the move of the original's sink to another gateway.

An original that has not committed since the copy was taken, or is reading a snapshot, has a claim that is not foreign. So a sink now sends a statement every second while its gateway's
timestamp advances, and an attempt ends the owner's session of another epoch only after 12 s without progress. A paused or isolated gateway of the same cluster shows none.
On real processes, a copy took the tables of an original with a view in error before this change, and left them after it.

For a sink behind a pooler that shares sessions, see [R87](R87-pooled-session-blocks-sink.md).

**No fix seemed possible** for an original that is disconnected or stalled. Take two runs: in one, an operator copies the disks and starts the copy while the original is cut off; in the other, the original's
site is cut off and the operator restores the same disks. Every process receives the same input in both, also after the original returns. The sink must take the tables in the second run, since it is promised
to continue after a restore, so it takes them in the first. Only an operator's step after every restore could separate the two.

**Fix.** That step is `RESUME`: a sink never takes a foreign claim by itself. See [incarnations](../incarnations.md).

**Tests.** `ClusterCopyTest` and `RestoredConnectorsIT`.
