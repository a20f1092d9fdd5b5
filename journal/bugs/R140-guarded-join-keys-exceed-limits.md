# R140: the guards of join keys made statements exceed limits

**Found by** an independent model-run test that increased the size of statements on this build and on 2bbc5462, before a release had the bug.

**How it showed.** A guarded subquery with 16 joins on expressions of one table got `54000` (16,384 union branches). So did a `CASE` with 30 conditions of the form `x IN (join on an expression)`, of which 2bbc5462 accepts 60.
The same tests in an `OR` lost all guards of operands, and reported errors that 2bbc5462 hides.

**Cause.** `FailingRows` split an input again for each join, which doubled the branches. It also makes a subquery as deep as the subqueries of its guard, and the binder could not omit it.

**Fix.** An input is split once, by the disjunction of its conditions. A statement that exceeds a limit is bound without `FailingRows` before it loses other guards (`GuardMode`).

**Test.** `GuardLimitTest`.
