# R84: a corrected constant made a view's zone unknown

**Found by** an independent model-run test of upgrades.

**How it showed.** A stored view with `rate::real = ANY (ARRAY[0.1, 0.5])` and any use of its zone, even UTC, reported `0A000` after the upgrade.

**Cause.** A candidate zone had to keep every stored constant, and W64's fix turns those `real` constants into doubles in every zone.

**Fix.** If no zone matches, the search runs again without the constants that no zone yields. Dates and times always count, since their absence may mean that the true offset was not tried.

**Cost.** A second search for such a view, unless its zone decides only dates and times.

**Test.** `ViewUpgradeTest.infersTheZoneIfACorrectionReplacesAConstant`.
