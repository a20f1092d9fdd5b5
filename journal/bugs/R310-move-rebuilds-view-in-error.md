# R310: a move between pools expired the cursors of a view in error

**Found by** `verify --pool` in 2 of 5 runs: an 11 s old cursor of `verify_pooled_17` was "from before view was created".

**Wrong guesses.** The lost group just before it, and the choice of the pool whose timeline has the cursor. Neither matters: view 17 is the one that the workload
puts into error.

**Cause.** A moving view leaves its group, which plans that group again. A view of it that gets new operators while it is in error was rebuilt ([W4](W4-plan-change-in-error.md)),
and a rebuild raises the creation version. That was listed as R16 for `CREATE` and `DROP`, which `verify` never combined with shared operators.

**Fix.** W4 had rejected a corrective delta because it needs a scan of both sinks with different distributions. `ViewDifference` has since been built for replacements, so
`ActivationCheck` now uses it: all shards get the error counts, and one more stage exchanges the differences. That changes the sealed checksum of the timestamp, so it is semantics revision 4.

| Option | Verdict |
|---|---|
| A difference for every replanned view | Needs no agreement, but scans large healthy views in one timestamp. |
| The last stage only if a view is in error | Replicas can send different counts for a view that is failing, so shards could disagree on the number of stages. |
| Postponing the activation until the error ends | One bad row would block all DDL. |
| Keeping the plan of the group that a view leaves | Fixes only moves, and keeps a family's operators for a view that has left. |

**Remaining.** The scan runs in one timestamp, so beyond 16 backfill steps' rows on a shard the view is still rebuilt. Scanning in slices before the activation, as a
replacement does, would remove that limit; it needs a backfill phase between the last scan and the activation.

**Tests.** `PoolsTest.keepsCursorOfViewInErrorWhenAnotherViewLeavesItsPool`, `PlanChangeTest.continuesFeedOfViewThatIsReplannedInError` and `rebuildsViewInErrorWhoseDifferenceExceedsTheRowLimit`.
