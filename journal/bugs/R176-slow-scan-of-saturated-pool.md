# R176: a large scan of a saturated pool is slow (open)

**Found by** the measurements of [pools](../pools.md), in which a scan of 10 million rows timed out.

**Cause.** Reads run between steps, and a pool that never catches up has no idle time.

**Narrowed.** During a scan, the pool leaves a gap of half a step. A query of 3 million rows then took 29 s. Longer gaps delay the pool's views further, and reading during a step would be speed work, which was not tried.

**Test.** `SlowPoolTest.scansASaturatedPoolWithinAFewSteps`, an expected failure.
