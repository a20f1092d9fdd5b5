# R345: a recursion that meets a cycle delays the other views of its pool

**Found by** the measurements of [recursive views](../recursion.md).

**Cause.** With a depth or path column, a cycle derives new rows until the iteration or size limit. All of that is one timestamp's work, and a pool publishes whole timestamps.

**Not fixed,** and not attempted in code. The view's error depends only on its input, so it must be known at that timestamp.

- Stopping at a CPU limit suspends the view, which then needs `REFRESH` where today it recovers when the data is corrected.
- Detecting the cycle is unsound: a step with a depth bound passes through a cycle and still ends.
- Spreading the work over timestamps lets one view trail the others, which is what a pool does.

**Test.** `RecursionStepWorkTest` is expected to fail.
