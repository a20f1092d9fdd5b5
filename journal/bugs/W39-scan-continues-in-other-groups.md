# W39: a scan continued in a layout with other groups

**Found by** an independent model-run test of the core, from reading. Wrong rows were not reproduced.

**Cause.** A scan's position named only its shard count, although a restore into another group count may order the rows of a table without a key differently.

**Fix.** The position also names its group count, and the scan fails as retryable in any other layout.

**Test.** `RescalingTest.continuesNoScanInOtherGroupsWithTheSameShardCount`.
