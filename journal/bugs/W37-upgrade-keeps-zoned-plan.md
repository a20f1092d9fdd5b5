# W37: the upgrade kept wrong plans of views whose zone showed only in constants

**Found by** an independent model-run review of the engine's fixes, tested on real clusters.

**How it showed.** A view of `Europe/Rome` with `WHERE paid_at >= '2024-01-01'` kept its rounded `sum(least(...))` after the
upgrade, silently.

**Cause.** `ZoneInference` tried only UTC and the zones that the plan names, and otherwise kept the plan.

**Fix.** It then tries the whole-hour offsets and all regions. Any zone that yields the stored constants gives the same plan. If
none does, or the named zones are ambiguous and none reproduces the stored plan, the view reports `0A000`.

**Cost.** Such a view is bound up to 27 times, or about 600 times if its constants lie on both sides of a transition.

**Tests.** `ViewUpgradeTest.bindsAViewAgainOnlyInItsOwnZone`.
