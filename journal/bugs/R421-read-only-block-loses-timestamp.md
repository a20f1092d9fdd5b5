# R421: a read-only block lost its timestamp

**Found by** independent model-run tests of snapshots and of a treasury desk's use.

**Before its first lease.** `TimestampHolds` took a lease only at its next renewal, up to 10 s later, by when a timestamp of 55 s had left the undo logs. It now takes one at once
for a timestamp that is within two renewals of that age. The test is `HeldTimestampTest.holdsTimestampThatIsAboutToLeaveTheUndoLogs`.

**At a rescaling.** The new layout's undo logs begin at its checkpoint, and the switch ignored the holds. Each gateway now sends its oldest held timestamp with its poll of the topology,
and renews its leases in the pending layout too. `Rescaler` switches once every pending replica has leased that timestamp, or has it well within its undo logs.

| Option | Verdict |
|---|---|
| Wait for the serving layout's leases | A block has none for its first 10 to 20 s, and every scan has one. |
| Delay the start of the rescaling | Overlapping blocks would delay it forever. |
| Read old timestamps from the retiring layout | It decides no failures and has no repair, so it cannot run for minutes. |

**Cost.** A block or an export that is older than the new layout's checkpoint delays a growth or a shrinking drain by up to 10 minutes. Both layouts run meanwhile, and the input is retained.

**The reproductions** required the growth to end while their block was open, which this fix rules out. Their replacement adds workers under a block that is 6 s or 70 s old, as they did, and requires its rows for 90 s more, and the growth within 15 s of its end.
A second block, which is 75 s old at the switch, must keep its rows for 80 s in the new layout. Reviews found two earlier replacements weaker: each had only one of the ages, and the first no reads after the switch.

**Tests.** `HeldTimestampTest.holdsTimestampWhileWorkersAreAdded` and `addsWorkersOnceTheBlocksBeforeTheirCheckpointHaveEnded`.
