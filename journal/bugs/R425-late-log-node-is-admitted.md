# R425: A late log node of a discarded history is admitted

**Found by** an independent model-run test of durability.

**How it shows.** A log node that a restore had omitted exited if it started at once, but was admitted once the restored cluster had run for as long as the discarded one.

**Cause.** Its newest blob was compared with the cluster's present uptime.

**Fix.** A log node stores the id of the sequencers' start and a recent uptime of it. It is refused if that was an earlier start, and both that uptime and its newest blob are beyond the uptime at which the present start began.

Reporting a stored epoch and timestamp like a running node was rejected: after `--discard-after`, or a restore of snapshots that are a moment apart, it would refuse all log nodes. The check misses less than 10 s of discarded history,
and a node that returns only after a further start of all sequencers. Its surplus blobs are then garbage, which no record refers to.

**Tests.** `RestoredDisksTest.haltsALogNodeOfTheDiscardedHistoryHoweverLateItReturns`.
