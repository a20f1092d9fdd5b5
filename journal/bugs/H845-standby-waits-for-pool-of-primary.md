# H845: A standby gives no reply while the primary's pool is down

**Found by** an independent model-run test of the fixes to archives.

**Cause.** A wait for a pool's step continues for 5 minutes while that pool is healthy. H583's fix excepted only a standby that imports nothing, but this one imported timestamps without steps.

**Fix.** In a standby the wait continues only while the pool has an imported step to compute. That replaces H583's rule. Never extending it would refuse every strict read of a pool with steps of over 10 s.

**Tests.** `SuccessorLimitsTest.endsWaitForStepOfPoolThatIsDownInPrimary`.
