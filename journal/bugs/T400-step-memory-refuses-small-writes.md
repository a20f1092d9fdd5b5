# T400: memory that a step was about to free made small writes `overloaded`

**Found by** CI, where a small write in `WorkerMemoryIT` once failed after a refused `UPDATE`. The test was then reordered and given retries, which an independent model-run audit reported.

**Cause.** Gateways admit writes by the workers' state, which a heartbeat measures at any instant, and they use a report for up to a second. It included two things that are gone before any later write is applied:

| Memory | Size, with 176 MB of state and a limit of 224 MB |
|---|---|
| The rows that a vote evaluates, whether or not the transaction commits | Up to 15 MB for a scan; all rows for changes by key |
| A large timestamp's input, in addition to the rows that it had already become | 141 MB, beside rows that grow to 160 MB |

The second also occurs when workers replay a load, as the test's do if their files are corrupted before the first checkpoint, which takes a fast machine. During such an outage the allowance
only falls, so by the code one sample without headroom refuses all writes until the outage has ended.

**A wrong guess.** The refused `UPDATE` was blamed. The test's `UPDATE` is refused by the gateway: sampled every 20 ms, the workers' headroom never fell during dozens of runs. Its scan can, however, find the corruption
of the second replica. CI's failure itself was not reproduced.

**Fix.** The vote uses `Allocator.createTemporary`, which shares the memory and the spill files but is not state. A step counts the larger of its input and its growth.

**Rejected.** Not counting the input at all: a gateway forgets an admitted write after two polls, so a second large load could then pass the limit.

**Limit.** An admitted write reserves its size until the next report, even if the workers then refuse it.

**Tests.** `RefusedWriteMemoryTest`, `StepBuffersTest`. `WorkerMemoryIT` has its first order again, without retries.
