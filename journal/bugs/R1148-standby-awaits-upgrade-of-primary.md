# R1148: A standby serves no view until its primary is upgraded

**Found** as the rest of [H1040](H1040-standby-upgraded-before-primary.md). **Not fixed.**

**Cause.** A standby commits no catalog, and computes with the semantics that its primary's log names. Only the primary's upgrade finds and rebuilds the views that 0.2.0 has computed wrongly.

Serving the views whose text binds to the same plan was rejected, since the old semantics or operators can have made those wrong too, for as long as the primary stays away.

**Test.** `ReleasedStorageIT.servesViewsInAStandbyBeforeItsPrimaryIsUpgraded` is expected to fail.
