# W69: the upgrade bound a view in UTC if its zone had decided only a folded condition

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A view of build 5d6bf181 in `Europe/Rome` chose a fee by the weekday of a constant instant. After the upgrade it had the other fee, without an error.

**Cause.** That build stored no zone. The folded condition leaves neither a call nor a constant in the plan, so UTC was the only candidate, and nothing contradicted it.

**Fix.** Unless UTC or a zone that the plan names reproduces the stored plan, the view is also bound at every offset in steps of 15 minutes. A binding that equals the stored plan wins. Otherwise these
bindings compete by their traces, so a view whose plan this release corrects, and whose condition differs between zones, reports `0A000` instead of taking a guess.

**Cost.** 105 more bindings, once, for each view that depends on its zone and whose plan changes or has zoned constants. Such a corrected view must be created again even if its zone was UTC.

**Limit.** Constants on both sides of a daylight-saving transition fit no fixed offset, and were matched by their traces alone until [W78](W78-upgrade-binds-view-at-fixed-offset.md).

**Test.** `ViewUpgradeTest.infersAZoneThatDecidedOnlyAFoldedCondition`.

**The refusal is correct.** Its message was only "feature not supported". The failing plan now has the code `view_zone_unknown` or `view_query_refused`, whose text names the cause and the remedy (`ViewUpgradeTest.explainsTheRefusalOfAViewWhoseZoneDecidedAFoldedCondition`).

**No complete fix is possible.** Take `rate::real = ANY (ARRAY[0.3, CASE WHEN timestamptz '2026-01-04 23:00+00' >= '2026-01-05' THEN 0.1 ELSE 0.10000000149011612 END])`. Build 5d6bf181 rounds both
branches to one `real` (W64), and its `EXPLAIN` is identical in UTC and in `Europe/Rome`, whereas PostgreSQL selects a rate of 0.1 only in UTC. The same text and plan thus need different rows, and only a refusal is never wrong.
Where the old plans do differ, the old binder could tell the zones apart; shipping it for that was not tried.

**No sound fix is left to try.** The view gives no wrong row, and what remains is a refusal that names its remedy. Three ways to narrow it were weighed, from the code:

| Option | Why not |
|---|---|
| Ship the binder of 5d6bf181 | It is a second SQL front end, and cannot decide the example above |
| Choose the zone whose plan is nearest to the stored one, as by the columns that it reads | A correction changes those too, so a wrong zone can be nearest, which is this bug again |
| Choose the zone whose result equals the stored rows | The plan is corrected because those rows may be wrong, and equal rows today do not imply equal rows later |
