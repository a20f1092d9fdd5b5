# H1360: a restored cluster fetched cold objects of the discarded history, and then could not start

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has it too.

**How it showed.** With cold storage, a cluster ran on an older copy of its disks, or was restored to an earlier timestamp. Its next start was refused, because "the sequencers' data directories are older".
After a restore, a change of the sequencers' leader made the log nodes exit.

**Cause.** Both histories issue the same writer numbers, so an open write lease covered the other one's later blobs. The log nodes took those for their own and too young for cold storage, and fetched them.
Their newest blob was then from an uptime that the sequencers had not reached.

**Fix.** A node fetches only an object that its owner has written or that its claim covers. That was already the rule for the objects that it relies on.

**Not done.** A log node that already has such a blob is still refused, since that is also the evidence of sequencers with old disks. `--node-option discard-after=TIMESTAMP`, with the timestamp in the refusal, started such a cluster of 0.2.0 with all its rows, and so did its next start without the option.

**Test.** `ColdCopyTest.recallsNoBlobThatTheOriginalHasWrittenAfterTheSnapshot`.

**Cost.** None.
