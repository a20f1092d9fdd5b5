# T406: three checks had become weaker when pools were added

**Found by** an independent model-run audit of the tests' history.

| Check | Weakness | Now |
|---|---|---|
| `VerifyIT` | Its only run with faults had gained a pool, so a fault could miss the default pool | The first run is back, beside the one with a pool. That adds about 2 minutes to one JVM of the integration suite. |
| The verifier's subscriber | It accepted "changed its pool" if one of the feed's views had ever been in error | A view must be in error at a timestamp after the cursor at which one of them may have moved, or over 15 moves may have followed the cursor |
| The simulation's subscriber | It accepted that for every feed of the view that can fail | The log must have such a handover, which the subscriber's next snapshot checks |
| The verifier's reader | It accepted "may break ties" for any read of a pool | Not for a strict or bounded HTTP read, whose timestamp all of its pools have computed |
| Simulated clusters | 10 to 13 groups no longer occurred once those exchanged directly | Random shapes have 10 to 18 again, and `MultiHopSimulationTest` has two seeds of 10 to 13 |

The stricter checks found no failure of the product.

**Test.** `HistoryCheckerTest.acceptsAnExpiryByAMoveOnlyInAnErrorOrBeyondTheRetainedMoves`.
