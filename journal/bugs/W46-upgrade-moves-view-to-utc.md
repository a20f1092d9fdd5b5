# W46: the upgrade bound a zoned view in UTC

**Found by** an independent model-run test of the engine's fixes, on real clusters. It was a regression of W37's fix.

**How it showed.** A view of `Europe/Rome` with `paid_at::date`, which also named that zone and another with `AT TIME ZONE`, had the dates of UTC
after the upgrade, without an error.

**Cause.** Several of the candidate zones kept the stored constants, so `ZoneInference` went on to try all zones, and took the first that kept them: UTC.
That search is right only if the zone shows in constants alone.

**Fix.** It runs only if no candidate matches. Several matches with different plans are told apart by how each zone is used, such as
"a cast to date of a conversion to Rome". If that leaves several, the view reports `0A000`.

**Cost.** A view that converts a value both by the session's zone and by naming that zone and another, in the same way, must be created again.

**Test.** `ViewUpgradeTest.tellsTheSessionZoneFromTheZonesThatTheTextNames`.
