# R87: a pooled session blocks a sink's takeover after a restore

**Found by** a model's reading of the sink's check for a connected copy of the cluster. It is shown with a plain session, not with a pooler.

**How it shows.** The owner of a sink's tables holds an advisory lock. A pooler passes that session on to other clients, which keep it active, so a restored cluster's sink stays `retrying`.

**Cause.** The lock belongs to the server's session, which outlives the sink's connection to the pooler.

**Failed attempt.** Only a session with a connector's name counted as the owner. But a pooler also passes the session on while the owner is running, so a copy could take the tables of an original that was connected
and whose cursor was still. An independent model-run test noticed that the attempt had narrowed the input of `waitsWhileACopyOfTheClusterIsConnectedWithoutAdvancingTheCursor`. The attempt is undone and that input restored:
a sink that waits and says why is better than rows of another cluster.

**Fix.** A takeover is [explicit](../incarnations.md), so the advisory lock is gone.

**Test.** `ClusterCopyTest.endsTheSessionOfACopyThatHoldsItsLocksOnlyAfterResume`.
