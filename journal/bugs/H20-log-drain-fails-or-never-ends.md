# H20: a log node's drain failed, or never ended

**Found by** independent model-run tests of the operator's tools and of the manual.

**Symptom.** The drain of a dead log node failed with "is not a log node". A drain with only two others up was accepted, and waited for
ever.

**Cause.** The leader forgot a silent draining member, and counted a member as active for 30 s after its death.

**Fix.** The leader remembers departed members (L11), counts the nodes that are up, and decides by itself whether a drain has ended. For a
dead node that takes a full set of active members with no unverified blob under the current view. If another log node is down too, the two
may hold the only copies of a blob, so the drain is refused until that one returns or is drained as well. A name that two nodes share is
refused.

**Tests.** `LogMembershipTest.drainsADeadNodeOnceTheOthersHaveAllCopies`, `refusesADrainWhileOnlyTwoOthersAreUp` and
`doesNotReportADeadNodeAsDrainedWhileAnotherIsDown`.
