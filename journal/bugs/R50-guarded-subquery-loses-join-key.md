# R50: a guarded, uncorrelated subquery lost its join key

**Found by** an independent model-run test of the fix of R42, of which it was a regression.

**How it showed.** Below a `CASE`, a subquery whose join key is repeated in each operand of an `OR` became a cross join, and got `54000` or was suspended.

**Cause.** `DeferredErrors` wrapped every fallible conjunct but a top-level comparison of columns, so the planner could not factor the key out.

**Fix.** Above a join, a conjunct that contains a comparison of columns at any depth keeps its form.

**Cost.** The `CASE` does not hide the errors of such a conjunct (R27).

**Test.** `GuardedJoinTest`.
