# R888: during a stall, a session with `max_staleness` cannot read `lockstep.nodes`

**Found by** an independent model-run test of [W824](W824-bounded-catalog-query-ignores-min-timestamp.md)'s fix, which caused it.

**Cause.** The bound now applies to every system view, also to those that report the cluster's live status.

**Open, not attempted.** The binder would have to tell status views from catalogs. Undoing W824's fix would bring back a wrong answer.

**Test.** `StaleDescriptionTest.readsTheStatusOfNodesWhileTheBoundIsExceeded` is the expected failure.
