# H407: a small insert under a recursion at its size limit stalled all views for minutes

**Found by** an independent model-run stress test.

**Cause.** Each iteration's new rows pushed the last iteration beyond the limit, and each move of the cutoff scans all rows. One timestamp made tens of thousands of scans of a million rows.

**Fix.** While the changes of a timestamp are pending, the recursion may exceed its limit by the size that it had before. The next move therefore needs a whole limit of new rows, and the cutoff is made exact once no change is pending. A recursion that starts small still stops at the limit. The state between timestamps is the same as before.

**Cost.** Such a timestamp can hold twice the limit's rows.

**Tests.** `ExceededRecursionTest`; `RandomPlanTest` compares the cutoffs with a reference.
