# R64: cold JVMs suspend a linear view

**Found by** an independent model-run test of the workers. After both replicas restarted, 150 rows with 16 numeric powers each suspended a view that had taken the same transaction before.

**Cause.** `WorkLimiter` counts the CPU time of interpreted code. Replicas that restart together are both cold, so they agree on the failure.

**Not fixed, and not attempted.** A larger allowance for an operator's first seconds would also let each new quadratic view delay all others for that long, so it needs the isolation benchmark.

**Test.** `ShardTest.keepsALinearViewOnAColdJvm` is expected to fail. It models the interpreter by a slower clock.
