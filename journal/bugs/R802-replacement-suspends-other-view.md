# R802: a replacement suspended a view of another table

**Found by** an independent model-run test of the fix of [H401](H401-replacement-with-dependents-ends-workers.md), before any release.

**Cause.** The reservation for the replacement's deltas counted as used heap from their scan until the adoption, so the ordinary delta of another view passed the limit.

**Fix.** Reservations have their own count in `HeapBudget`, which no operator's limit reads. The adoption checks them again, together with that timestamp's other deltas, and may use the overdraft of a quarter.

**Cost.** If both together exceed that too, replaced views are rebuilt, and their feeds end.

**Test.** `ReplacementHeapTest.keepsAViewOfAnotherTableWhileTheDeltasAreReserved`.
