# R199: A view that is rebuilt only in a standby may count as a mismatch

**Found** before release 0.2.0, which lists it as a known issue. **Not reproduced.**

A failed view loses its running checksum, so a later rebuild in one cluster alone would give the two clusters different sums. Three simulated forms had a view fail only in the standby:

| Then, in the primary | Result in the standby |
|---|---|
| The view is replaced | It stays suspended, and the checksums are not compared. |
| It is rebuilt | The same, since no record logs the standby's failure. |
| It is rebuilt, and another view fails in a later generation and is refreshed | It is rebuilt later than in the primary, and the standby keeps following. |

By reading, only a new creation version rebuilds a view, and that rebuilds it in the primary too.

**Tests.** The last form is `SuccessorLimitsTest.followsPrimaryAfterLateRebuildOfViewThatFailedOnlyInStandby`, which passes.
