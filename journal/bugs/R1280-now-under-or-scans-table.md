# R1280: `now() - interval` in an alternative turned a lookup into a scan

**Found by** an independent model-run test of the latest fixes. The fix of W1201 caused it, before any release.

**How it showed.** A query took 312 ms instead of 9 ms if its indexed column had many NULLs.

**Cause.** A query that only filters bound `now()` without folding, so the constant subtraction counted as fallible.

**Fix.** Its filter is folded, as in a planned query and in `EXPLAIN`.

**Test.** `IndexTest.looksUpNoNullsForAnAlternativeWithAnExpressionOfNow`.
