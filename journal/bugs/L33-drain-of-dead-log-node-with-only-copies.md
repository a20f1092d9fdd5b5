# L33: the drain of a dead log node succeeded although it had the only copies

**Found by** an independent model-run test of the cluster, as a lead from reading.

**How it showed.** A cluster grew from 1 log node to 4, and the first died before repair had copied its blobs. `cluster drain` of that node reported success, after which an operator
disposes of the disk.

**Cause.** A departed node counted as drained once all members had verified their blobs. A member verifies only blobs of which it has a copy.

**Fix.** The leader also asks the members for each blob of the checkpoints and of the input after the replay floor. If all lack one, the drain fails and names it.

**Cost.** One pass over those records, at the end of a dead node's drain. A node whose disk is really lost with such a blob must start on an empty directory before it can be removed.

**Test.** `LogMembershipTest.refusesTheDrainOfADeadNodeThatHasTheOnlyCopyOfABlob`.
