# W1121: the comparison of pools omitted overflowed sums and missed updates

**Found by** an independent model-run test of the upgrade's fixes, as a lead from reading the code, before any release.

**Cause.** `TableChecksum` summed the rows of the catalog's tables. An overflowed cell holds an error, and its exact sum is stored apart, so two pools with different sums looked equal until an addition
brought the cell back into range. `lockstep.missed_updates`, which views can read, is not among the catalog's tables.

**Fix.** That table is scanned like the others. The exact sums change without a delta, so they are hashed at each sample, which is every 5 s during the comparison.

**Test.** `TableChecksumTest.coversOverflowedSumsAndMissedUpdates`.
