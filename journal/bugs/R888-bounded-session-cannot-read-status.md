# R888: during a stall, a session with `max_staleness` could not read `lockstep.nodes`

**Found by** an independent model-run test of [W824](W824-bounded-catalog-query-ignores-min-timestamp.md)'s fix, which caused it.

**Cause.** The bound applied to every system view, also to those that report the cluster's live status.

**Fix.** A query of only `lockstep.nodes`, `pools` and `view_status` asks the sequencers for the catalog, and waits for no output. Dropping only the bound would not do, since the session's
`min_timestamp` would then wait for the stalled output.

**Test.** `StaleDescriptionTest.readsTheStatusWhileTheBoundIsExceeded`.
