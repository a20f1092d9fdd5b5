# W78: the upgrade bound a view with winter and summer instants at a fixed offset

**Found by** an independent model-run test of upgrades. W69's fix had left it.

**How it showed.** A view of `Europe/Rome` with a folded condition on a January instant and a constant in July changed its rows at the upgrade, without an error.

**Cause.** The offset +02:00 reproduces the July constant, and was accepted by its traces before any region was tried.

**Fix.** If the zone can have folded a condition, every region with distinct rules is tried too. An equal plan wins, and otherwise exactly one plan must keep the traces. A shortcut that skipped the regions when all
fixed offsets give one shape was rejected: `january_condition AND july_condition` can be false at every fixed offset.

**Cost.** About 450 bindings instead of 105, once, for a view whose plan this release corrects and whose zone decides a series or a constant that is no date or time. For the other views, see [R85](R85-rebinding-of-zoned-views-is-slow.md).

**Test.** The last three cases of `ViewUpgradeTest.infersAZoneThatDecidedOnlyAFoldedCondition`.
