# H410: in an outage of cold storage, a `SELECT` rolled the pool back

**Found by** an independent model-run test of standbys and cold storage.

**Cause.** A replica took any read that had failed for 3 s for a deleted part, if a newer checkpoint than its leased one existed. That holds briefly after each checkpoint, and the polled reads of queries counted too. Both replicas stopped.

**Fix.** A failing poll makes the replica ask the coordinator, and it stops only if its checkpoint has been released. Ignoring polls was rejected, because a checkpoint's writer would wait forever for a deleted part. Reads that block a step keep the old rule.

**Test.** `OffloadedStateTest.keepsItsReplicasWhileQueriesCannotReadLeasedParts`.
