# R88: a copy's dropped source dropped the original's inactive slot

**Found by** an independent model-run test of [R43](R43-dropped-source-leaves-slot.md)'s fix, by reading.

**How it showed.** A copy of a cluster dropped its source while it could not reach the upstream. A later retry dropped the shared slot if the original was not streaming just then, as during a snapshot, which caused a gap there.

**Cause.** The retry recognized another cluster only by an active session of the slot.

**Fix.** A source never confirms more than its saved position, and announces each slot before it creates it. The retry remembers both, and leaves the slots if one has a later generation or a later confirmed LSN.

**Cost.** A source that is dropped after a restore of the cluster, before it has reached the upstream, leaves the slot of the discarded history, with a warning. An original that is disconnected and has neither advanced nor replaced
its slot since the copy was taken looks like no original, so the docs still say to keep a copy from the upstream. So does any inactive original for a source that was dropped before its first attempt on that gateway.

**Test.** `DroppedSourceSlotTest.keepsAnInactiveSlotThatAnotherClusterHasUsed`.

**What that left.** The expected failures in `DroppedSourceSlotTest` are `keepsTheSlotOfADisconnectedOriginal` (a source without an attempt), `keepsASlotThatTheOriginalHasNotAdvanced` and
`dropsASlotThatADiscardedHistoryHasAdvanced`. The last two give the source the same input as `dropsTheSlotOfASourceThatCouldNotLogIn` and `keepsAnInactiveSlotThatAnotherClusterHasUsed`, which need the opposite results.
So no fix is possible unless an operator says whether the cluster is a copy.

**Closed.** That fix and its tests are deleted. A restored or copied cluster is a new incarnation with paused connectors, and the names of a source's slots and sessions include the incarnation. So neither a resumed source
nor its [tombstone](../dropped-source-tombstones.md) can reach the original's. `RESUME` takes a snapshot; adopting the slot would save it, but an idle original looks like none. A new `instance_id` at `RESUME` was the first plan.
It was dropped because the source could then no longer find the original's slot and warn that it retains WAL. The test is `IncarnationSlotTest`.
