# H895: two pools of a standby could share a generation

**Found by** an independent model-run review of standbys, from the code. It was reproduced only in the simulation, by storing such a topology.

**Cause.** Generations are versions of a pool's register, and the pools' first versions are 2^26 apart in the order of their creation. A standby that creates pools in another order than its
primary moves one into another's range when it imports a failure, and `PoolHistory` chooses that generation without the coordinator's check. Checkpoint reports, seals and
control proposals name only a generation, so they then reach the wrong pool.

**Fix.** The coordinator rolls back a pool whose serving generation another pool has. That also repairs a stored topology, which a check in the import would not.

**Test.** `PoolAgreementTest.replacesAGenerationThatAnotherPoolHas`.
