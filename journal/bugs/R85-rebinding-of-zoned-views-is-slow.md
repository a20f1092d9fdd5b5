# R85: zoned views made the upgrade take minutes

**Found by** an independent model-run test of upgrades. It was a regression of W68's and W69's fixes.

**How it showed.** With 3,000 views of `Europe/Rome`, no view was served and a `REVOKE` waited for 81 s.

**Cause.** Each view was bound at 105 offsets and then in regions until one fitted.

**Fix.** The zones of the views that are upgraded already come first, so an unchanged plan is found at the second attempt: the views were served after 16 s, beside another cluster on four cores.

That does not help a view whose plan is corrected, since no binding equals it. With [W78](W78-upgrade-binds-view-at-fixed-offset.md)'s full search, 3,000 of those had not finished after two minutes. The text is therefore bound once without any zone
(`ZonelessBinding`). If every constant that needs the zone there is a date or time, the zone has folded no condition, and the first binding with the stored dates and times is right. These took 37 s.

**Cost.** One more binding for each zoned view. Catalog changes still wait for the rebinding, and a corrected view with a zoned series or folded condition still takes about 0.1 s.

**Tests.** `ZoneInferenceTest.triesALikelyZoneBeforeTheOthers` and `stopsAtTheFirstMatchIfTheZoneFoldsNoCondition`.

**Still open.** `ZoneInferenceTest.bindsACorrectedViewWithAFoldedConditionInFewZones` is expected to fail; it counts bindings instead of seconds.
