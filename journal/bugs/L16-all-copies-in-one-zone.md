# L16: with one zone silent, writes were acknowledged with all copies in one zone

**Found by** an independent model-run test of durability.

**Symptom.** With log nodes in zones a, a, b and c, and b and c down, a write was acknowledged. The loss of zone a lost it.

**Cause.** The kind of failure domain was chosen from the active members, so two active zones made it fall back to machines.

**Fix.** It is chosen from all members that are not draining. Two siblings: a holder that had left the view counted as a domain of its own,
and a surplus copy was dropped once three owners had confirmed theirs, even if they were all in one zone. The status now lists a dead log
node until it is drained, since it still counts.

**Cost.** Writes are refused while only one zone of three is up, until the others return or are drained.

**Tests.** `PlacementTest.countsCopiesInOneZoneOnceWhileAnotherZoneIsDown`.
