# H245: Workers cannot restore a released checkpoint with a semi or anti join on `<>`

**Found by** an independent model-run test, which compared the old and the new choice of a lookup join's left side, and then upgraded real processes.

**How it shows.** Build 2bbc5462 checkpoints a view with `[NOT] EXISTS` on a grouped subquery, whose condition is the group key and one `<>`.
After the upgrade, the worker exits with status 70 at its start.

**Cause.** A stored plan does not say how a join stores its left rows; the operator derives that from the residual. The released rule covered only
`<`, `<=`, `>` and `>=`. Its replacement accepted every comparison, so the same plan opened its state with another layout.

**Fix.** The rule is the released one again. New plans request sorted sides explicitly, by listing comparisons.

**Tests.** `ShardTest.joinWithoutComparisonsKeepsItsReleasedStateLayout`, which failed before.
