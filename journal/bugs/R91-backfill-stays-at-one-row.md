# R91: a backfill stays at one row per step

**Found by** an independent model-run test of the workers, by reading `BackfillPacer`. A unit test confirmed it.

**Cause.** The next row count was `rows × target ÷ time`, rounded down. With one row and 12.5 to 25 ms of live work in each step that is 1 again, and the target rises only after steps above it.
A backfill with expensive calls starts with one row, so it never grew.

**Fix.** After a step within the target the quotient is rounded up.

**Cost.** A step can exceed the target by one row, which is at most twice the target.

**Test.** `BackfillPacerTest.growsFromOneRowBesideLiveWorkBelowTheTarget`.
