# R421: a read-only block lost its timestamp

**Found by** independent model-run tests of snapshots and of a treasury desk's use.

**Before its first lease.** `TimestampHolds` took a lease only at its next renewal, up to 10 s later, by when a timestamp of 55 s had left the undo logs. It now takes one at once
for a timestamp that is within two renewals of that age. The test is `HeldTimestampTest.holdsTimestampThatIsAboutToLeaveTheUndoLogs`.

**At a rescaling: open, not attempted.** The new layout's undo logs begin at its checkpoint, and the switch ignores the leases. The coordinator would have to learn the oldest lease, and delay the switch by up to 10 minutes.
The expected failure is `HeldTimestampTest.holdsTimestampWhileWorkersAreAdded`.
