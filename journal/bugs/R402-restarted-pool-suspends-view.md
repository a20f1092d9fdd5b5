# R402: a pool that restarted under load suspended a view

**Found by** an independent model-run test of pools.

**Cause.** A pool that was behind got one step for each 256 MB of input, whatever its heap, and a step's deltas count three times against `max_operator_heap`. A leader that had never heard from a stopped pool gave it no steps at all.

**Fix.** The bound is a sixteenth of the `max_operator_heap` of all the pool's groups, and 16 MB until a worker has reported that. Every pool with state gets those steps.

**Cost.** A pool with small heaps coalesces less.

**Test.** `PoolScheduleTest.boundsTheInputOfAStoppedPoolsStepsByItsHeap`.
