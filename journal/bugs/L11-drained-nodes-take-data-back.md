# L11: drained nodes took data back after a silence

**Found by** an independent model-run test of network faults.

**Symptom.** Drained log nodes that were cut off for 40 s came back as active ones and received blobs, which the others dropped. Stopping
them lost rows.

**Cause.** The view was the only record of a drain, and a silent draining member was removed from it. The coordinator did the same with
workers.

**Fix.** A silent draining log node moves to the view's `departedMembers`, and returns as draining. Only a new process on a directory
without blobs and without a cluster's identity clears that, so an address can be used again. Keeping it among the members was rejected:
searches for a blob, and a start of the sequencers, would wait for it. A copy on a draining node no longer counts towards a write quorum,
since such a node accepts writes between its start and its first view.

A worker has no durable state, so its process remembers the drain and the coordinator restores it from the heartbeats. A worker that was
stopped for 10 s joins as a new one, which can cost time but no data.

**Cost.** The view keeps one entry for each address that was ever drained. The sequencers' file format is version 6.

**Tests.** `LogMembershipTest.keepsADrainedNodeEmptyAfterSilenceAndRestarts` and `admitsADrainedNodeAgainOnAnEmptyDirectory`;
`WorkerReturnTest.keepsADrainedProcessDrainedButUsesItsSuccessor`.
