# R198: A standby stops at a gap of the archive

**Found** before release 0.2.0, which lists it as a known issue. **Not fixed.**

**Cause.** The input is gone, so the standby could only continue from a later base.

That means replacing the state of running sequencers, workers and gateways, and ending all cursors. It equals creating a new standby, which the error asks for, and it would discard
what may be the only copy of the earlier state. It was not built.

**Tests.** `SuccessorLimitsTest.followsArchiveAfterFallingBehindItsRetention` is expected to fail.
