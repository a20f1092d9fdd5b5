# H47: a deep expression halted all workers

**Found by** a model-run search for other ways in which a logged statement can throw, after H43 and H44.

**How it showed.** An `UPDATE` with 140 nested calls of `greatest` of 8 arguments, 980 levels of the allowed 1,000, got `XX000` (`StackOverflowError`) from a new gateway. After some
repetitions the gateway's code was compiled and it logged the statement. The worker then overflowed its stack and halted, and again at its restart.

**Cause.** Some passes recursed through streams, at about 1.5 KB of stack for each level until the JIT compiler has run, and threads had 1 MB. Separately, by reading: only a
`LockstepException` of a function became an error value, so a JDK exception such as `ArithmeticException` would have halted the workers too. No value is known that causes one.

**Fix.** An overflow depends on the age of the process, so it cannot be an outcome that replicas share; it must not happen. A node's event loop and compute threads have 16 MB
of stack, and the passes use loops. `InvocationErrors` decides for the interpreter and for generated code what an exception of a call becomes: one that the operands determine is the
row's `XX000`, and any other (a cancellation, a corrupt page, lack of memory) propagates as before, because it differs between replicas and a restart does not repeat it.

**Rejected.** A handler around a transaction's whole evaluation. The overlay is shared with the other transactions of the timestamp, and an exception that only one replica meets
would make replicas decide differently.

**What else was checked.** Regular expressions of 100,000 characters and 99 levels, the JDK patterns of the parsers (no group repeats over unbounded input), `LIKE` beyond its step
limit (an error value since H43), and keys whose normalization fails (an interval cannot be a primary key).

**Cost.** Address space only.

**Tests.** `ThreadStackTest`, `DeepExpressionTest`, `KernelCompilerTest.yieldsAnInternalErrorForAnUnexpectedException` and `propagatesAnAbortFromWithinACall`.
