# W1563: a source that is created again repeats transactions on visible tables

**Found by** an independent model-run test of [R1245](R1245-position-within-replay.md)'s fix, which did not cause it.

**How it shows.** `position` was read 5 s before `DROP SOURCE`, at 200 transactions a second, and given to a new source as `start_offsets`. Until that had caught up, strict reads and a sink went back in time,
and had the sums 2037 and 1447 where each upstream commit has equal ones.

**Cause.** A running source continues between the read of its position and its drop. The new source took the tables to equal the commit that the position names, and applied the later transactions again.

**Fix.** A source that starts at such a commit saves the end offset of the transaction topic, and hides its tables until it has passed that. The dropped source cannot have been further. The same script then read 2,409 valid states and no invalid one.

**Cost.** The tables are unavailable until the backlog at the first start is applied, also if the position was exact. A probe with an incomplete transaction in that backlog kept them hidden, where they were readable before.
Comparing with the dropped source's last position would avoid that, but nothing saves it for the tables.

**What is left,** by reading except for the drop. Dropping the new source or accepting a gap before that offset shows the tables as they are. Marking them as partial would instead cost a snapshot whenever a second column needs altering.
Offsets without the commit item, and sources without a transaction topic, are still taken to be exact. A stopped source's position is exact: with an unreachable `bootstrap_servers` set first, the script passed without the fix.

**Test.** `DebeziumReplayTest.showsNoEarlierRowsAfterStartOffsetsThatPrecedeTheDrop`. `showsNoEarlierRowsAfterTheDropOfASourceThatRepeatsTransactions` is expected to fail.
