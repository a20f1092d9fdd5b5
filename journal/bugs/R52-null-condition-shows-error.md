# R52: a NULL condition no longer hid an error in a guarded subquery

**Found by** an independent model-run test of the fix of R42, of which it was a regression.

**How it showed.** Below a `CASE`, an uncorrelated subquery reported a division by zero for a row that another conjunct of its `WHERE` rejects by being NULL.

**Cause.** `DeferredErrors` combined the fallible conjuncts with `AND`, in which only false hides an error. In a filter, NULL does too.

**Fix.** Each conjunct counts as false if it is NULL.

**Cost.** None.

**Test.** `NestedGuardTest.letsANullConjunctHideAnErrorOfAnUncorrelatedSubquery`.
