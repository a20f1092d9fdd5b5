# H63: workers that are added to a local cluster never catch up

**Found by** the one-hour soak test on 4 cores, in its 49th minute.

**How it showed.** `timeout=360s elapsed before the cluster had grown`. `verify --workers 4 --workload telecom --faults resize --duration 12m --fault-gap 30s` on 4 cores repeats it at the
second resize. The rescaling itself ended, after 100 s, but the two new workers then trailed by up to 14 s, so the cluster did not become healthy.

**Cause.** Each resize leaves a gateway behind, so the second one makes 17 nodes. Above 16 nodes, and 3 for each core, `LocalSettings` starts workers at niceness 10 and without the optimizing compiler.
That reached only the new workers, whose steps took 5 to 10 times as long as their peers'. Timestamps follow the faster replica of each group. On 32 cores the threshold is 96 nodes, so the test passed there.

**Fix.** Starting workers follow the running ones. They get the lower settings only if fewer than a third of all workers keep the normal ones, so that some group has only slow replicas and sets the pace.
They also keep the lower settings after the cluster has shrunk below the threshold, since restarts would otherwise leave a slow minority. Lowering the running workers' priority was rejected: their compiler cannot be changed.

**Cost.** A local cluster that grows past the threshold in small steps keeps normal workers until it is stopped and started.

**Test.** `LocalClusterTest.startsWorkersWithThePriorityAndCompilerOfTheRunningOnes`. The command above passes with the fix: 4 resizes and 2.7 million transactions. The first failure's logs were not available, so that it had this cause follows only from the message and the node count of a second resize.

**Check.** In an independent model-run test on 4 cores without sustained load, all workers had the same niceness after growth from 15 to 17 nodes, after a full restart, and after the restart of a killed worker at each priority.
