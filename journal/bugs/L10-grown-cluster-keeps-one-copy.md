# L10: a cluster that grew from 1 to 3 log nodes kept one copy

**Found by** independent model-run tests of durability and of the operator's tools.

**Symptom.** After `cluster start --log-nodes 3` on a running cluster of one log node, the blobs were split among the three, and the loss of
one disk stalled the workers for good.

**Cause.** `cluster start` derived `--log-copies` from the node count, and passed it only to the processes that it started. The running
leader kept 1.

**Fix.** The leader derives the count: one copy for each log node that is not draining, from `--min-log-copies` up to `--log-copies`, and
never fewer than before. A local cluster sets only the minimum, and the status shows `copy_count`.

Without the minimum, a new cluster would acknowledge single copies while its log nodes join. Restarting the sequencers instead would have
been an outage, and is not atomic with the change of the layout.

**Cost.** A local cluster cannot go back from 2 log nodes to 1.

**Tests.** `LogMembershipTest.keepsThreeCopiesAfterGrowingFromOneLogNode`.
