# R847: Cold storage cannot be turned on again after its objects were deleted

**Found by** an independent model-run test of the fixes to archives. **Not fixed.**

**Cause.** The sequencers keep the first claim, by which the log nodes tell their location from an empty mount point (L543).

**Remedy.** The refusal stays, and now names the empty object with which the operator confirms the new location. The tester's script, which does not create it, still shows the outage.

Forgetting the claim when the log nodes run without the option was rejected, since one start with a mistake in the options would disable that check.

A sound rule would forget it once all log nodes run without the option and lack no leased blob. Each would need a search of all leases for that, and the sequencers a guard against a node that starts with the option meanwhile.
A mistake there offloads the only copy into an empty mount point, so it was not built for a case that takes one command.

Accepting any location while the cluster needs no object was rejected too, by reading: an unmounted one then gets the first objects.

**Tests.** `ArchiveBindingTest.usesEmptiedColdStorageOnceItHasTheNamedObject` has the remedy, and `usesNewColdStorageAfterItWasTurnedOff` is expected to fail.
