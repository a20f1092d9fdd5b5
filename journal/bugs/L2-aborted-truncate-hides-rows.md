# L2: an aborted TRUNCATE let other statements commit unchecked

**Found by** two independent model-run tests, of SQL transactions and with a history checker.

**Symptom.** Beside sessions that repeated a failing `TRUNCATE; INSERT`, an `UPDATE` of 100 rows reported `UPDATE 1`, and one that overflowed for a
row was acknowledged and left an error in that cell.

**Cause.** The vote cut the scan of stored rows at the first `TRUNCATE` of the timestamp, also if its transaction was being evaluated as aborted.
Later transactions were then decided without their rows.

**Fix.** The scan is cut only at a `TRUNCATE` that is not discarded. A discarded one stays in the scan, because its transaction may only be assumed to
abort, and its own later statements must see an empty table.

The old outcomes were published, so a replay must repeat them. The old rule applies to a timestamp whose conditional transactions all have segment
version 2, which is what semantics revision 2 wrote. Selecting by the logged revision was considered first; it would have left new transactions under
the old rule until the workers' control record is logged. Cells that were destroyed earlier stay errors.

**Cost.** A discarded `TRUNCATE` that a scan follows passes over every row in that round of the vote.

**Test.** `AbortedTruncateTest`, which also replays the old outcome.
