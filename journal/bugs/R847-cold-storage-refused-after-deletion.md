# R847: Cold storage cannot be turned on again after its objects were deleted

**Found by** an independent model-run test of the fixes to archives. **Not fixed.**

**Cause.** The sequencers keep the first claim, by which the log nodes tell their location from an empty mount point (L543).

**Remedy.** The refusal stays, and now names the empty object with which the operator confirms the new location. The tester's script, which does not create it, still shows the outage.

Forgetting the claim when the log nodes run without the option was rejected, since one start with a mistake in the options would disable that check.

**Tests.** `ArchiveBindingTest.usesEmptiedColdStorageOnceItHasTheNamedObject` has the remedy, and `usesNewColdStorageAfterItWasTurnedOff` is expected to fail.
