# R98: the upgrade failed a view without columns

**Found by** independent model-run tests of upgrades, as an observation.

**How it showed.** A stored `SELECT FROM t` reported `0A000` after the upgrade.

**Cause.** Its text was bound again below an empty list of column names, which is a syntax error.

**Fix.** The list is omitted if it is empty.

**Cost.** None.

**Test.** `ViewUpgradeTest.keepsAViewWithoutColumns`.
