# W150: a Java client moved to a running copy, and read without its own commit

**Found by** an independent model-run test, on real processes. A client committed a row on the original while a copy of the cluster ran. Its address then
moved to the copy, as in a change of DNS, and its next strict read had no such row and no error.

**Cause.** A client presented the epoch of its last connection and the newest timestamp of any reply. A connection can outlive an epoch, so the gateway could not
require that this epoch had issued that timestamp. It only refused timestamps that it had skipped, and a running copy skips none.

**Fix.** A client's position is a [cursor](../cursor-lineage.md), and the same check decides on both. Each acknowledgment carries one, which adds 11 bytes to it.

That needs a gateway that knows the epoch of each commit that it reports. One that outlived a restart of all sequencers could get a commit's reply before the new
history, and then named the ended epoch in the commit's cursor, which the cluster refused. Both kinds of reply now have the leader's epoch id, as a seal's has.

**Tests.** `ClientPositionsTest` and `CommitCursorTest`.
