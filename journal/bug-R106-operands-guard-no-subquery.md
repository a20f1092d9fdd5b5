# R106: `coalesce`, `AND` and `OR` guard no subquery

**Found by** an independent model-run test on real clusters.

**How it showed.** `cap = 0 OR EXISTS (SELECT ... WHERE amount / cap > 0.5)` reports `22012`.

**Cause.** Only `CASE` and `FILTER` apply `SubqueryGuard`.

**Not fixed.** Guarding these operands would change many plans, and make chains of them too deep, as in R93. That was not attempted.

**Test.** `NestedGuardTest.guardsASubqueryByAnEarlierOperand` is expected to fail.
