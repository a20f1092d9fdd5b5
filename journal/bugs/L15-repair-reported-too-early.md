# L15: the status reported repair as finished while copies were corrupt or missing

**Found by** independent model-run tests of durability and of the operator's tools.

**Symptom.** Three log disks were corrupted in turn, each after `unverified_blob_count` was 0 everywhere, and rows were lost. A dead
sequencer showed `caught_up`, and an emptied log node 0 unverified blobs.

**Cause.** A starting node trusted its indexes. Counts of an earlier view, and attributes of a dead process, were reported as current. A
blob whose read failed with an I/O error counted as a copy for ever.

**Fix.** Each loaded blob is unchecked until it has been read whole, in a pass without pauses. It counts as unverified, and no other node
drops a copy in reliance on it. An I/O error makes a blob unchecked too, and it is written again from another node; it is not discarded
first, because the error may be transient. The leader shows a count of an outdated view as unverified and drops the attributes of a node
that is down, and the status command waits for heartbeats that are newer than itself.

Damage that arises while a node runs is still found only by the slow scan or by a read.

**Cost.** A log node reads its whole store after each start, and a rolling restart waits for that. `cluster status` takes up to one more
heartbeat interval, or four if a node has just died.

**Tests.** `LogNodeTest.countsBlobsAsUnverifiedUntilItHasReadThemAfterAStart`, `countsBlobsAsUnverifiedAsSoonAsTheViewChanges` and
`replacesACopyThatTheDiskCannotRead`; `LogMembershipTest.reportsNoAttributesOfANodeThatIsDown` and
`reportsUnverifiedBlobsUntilAnEmptiedNodeHasItsCopies`.

**A false alarm** (reported as L1480). A rerun of the reproduction on a busy machine had one status with 0 unverified blobs and the blob counts 0, 226 and 226. Only the first count was stale: each node's figures are those of its
last heartbeat, and the others can finish the repair and report that before the emptied node's next one. They report 0 only once it has confirmed a durable copy of each blob under the current view.
`LogMembershipTest.hasAllCopiesAtTheFirstStatusWithoutUnverifiedBlobs` had such a status for five of its eight restart times, each with all copies stored. The script compares the counts, so it can fail without a bug.
