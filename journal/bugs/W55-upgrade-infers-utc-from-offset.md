# W55: the upgrade bound a zoned view in UTC if it wrote one instant twice

**Found by** an independent model-run test of the operator's tools, as a lead from reading. Reproduced in process, not with an earlier release's files.

**How it showed.** A view of `Europe/Rome` with `at >= '2026-03-02' AND at <> '2026-03-02 00:00+01'` selected the rows of UTC after the upgrade, without an error.

**Cause.** `ZoneInference` accepted a zone whose plan contains the set of the stored constants. Both literals are one instant in Rome, and the one with an offset keeps that instant in every zone.

**Fix.** It first looks for a zone that keeps every occurrence of each date and time and adds no other. Only if there is none does it compare sets, since a correction of the binder may add or merge constants.

**Cost.** Such a view is bound in up to all zones once more, during the upgrade.

**Test.** `ViewUpgradeTest.infersTheZoneOfAnInstantThatIsAlsoWrittenWithAnOffset`.
