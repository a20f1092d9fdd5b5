# T405: two tests had lost the conditions under which they failed

**Found by** an independent model-run audit of the tests' history.

| Test | Change after its failure | Now |
|---|---|---|
| `ExpensiveSqlIT` | Besides the fix of [R210](R210-small-read-refused-after-a-stall.md), the competing suites got a lower priority | All suites have the same priority again |
| `AsOfBeforeUpgradeIT` | Besides the fix of [R120](R120-end-of-outage-shortens-history.md), the outage before the upgrade was fixed at 2 hours | It also runs after 3 days, and then checks that the cluster reaches the current time and applies a write |

The outage stays a constant, because one that grows with the date would reach any timeout. R210's failure has still not recurred on real processes, so its cause remains an inference; `ReadBacklogTest` covers that cause.

`bench-isolation --extended`, which `ExpensiveSqlIT` now runs too, adds random recursions, replacements, indexes, copies, snapshots and savepoints. It has its own generator, so the earlier seeds keep their statements.
