# R1421: new time zone rules cancel a move between pools

**Found by** a search for other cases of [R1420](R1420-upgrade-cancels-move.md), in the simulation. **Not fixed.**

**How it shows.** The target pool's workers restart with a JDK that has other time zone rules, during the move of a view that uses them. The statement fails with `limit_exceeded`, and the former pool keeps the view.

**Cause.** The target fails the view so that the gateways rebuild it, but they do so only for the pool that serves it. No new creation version exists yet, so the failure ends the move.

| Option, by reading | Why not |
|---|---|
| Wait if the serving pool has the same failure | That depends on which pool restarts first. |
| Rebuild the view for the target's failure too | A target with two JDKs would keep rebuilding a view that the other pool serves. |
| Hand the failed view over, and rebuild it there | A replacement that exceeds only the target's heap has the same kind of cause, and could end in a suspension instead of a canceled move. |

**Test.** `UncheckedPoolTest.completesAMoveAfterAnUpdateOfTheTimeZoneRules` is expected to fail.
