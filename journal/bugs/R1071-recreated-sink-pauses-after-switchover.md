# R1071: A sink that is created again after a switchover is paused

**Found by** an independent model-run test of the connectors. **Not fixed.**

**Cause.** The target's owner has the old primary's incarnation. A promotion passes its right to the target only to the sinks that exist then.

Accepting an owner whose cursor is in this cluster's history was rejected: a restored copy has that history too, so a sink that is created in a drill would take production's idle target. The history does not record which
of its incarnations have ended. `RESUME` is the operator's word for that, and the error names it.

**Test.** `StandbyIT.runsSinkThatIsCreatedAgainAfterSwitchover` is expected to fail.
