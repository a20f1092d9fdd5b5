# R64: cold JVMs suspend a linear view

**Found by** an independent model-run test of the workers. After both replicas restarted, 150 rows with 16 numeric powers each suspended a view that had taken the same transaction before.

**Cause.** `WorkLimiter` counts the CPU time of interpreted code. Replicas that restart together are both cold, so they agree on the failure.

**Fix.** An operator's allowance grows by 2 ms for each of its numeric [expensive calls](R62-backfill-of-expensive-rows-fails.md) and rows, up to 3 s in a timestamp, within which the JVM compiles them. It does not depend on
the age of the process, since the first such call may come late. A quadratic join and a view that cannot keep up are judged as before.

**Cost.** A view with such calls that is suspended after all delays one timestamp by up to 3 s more.

**Test.** `ShardTest.keepsALinearViewOnAColdJvm` runs the reported 150 rows of 16 powers on a slower clock. Other operators get no such allowance, which stays a known issue:
`keepsALinearViewWithoutNumericCallsOnAColdJvm` is expected to fail. It slows a join on a simulated clock; no real process has shown that case.
