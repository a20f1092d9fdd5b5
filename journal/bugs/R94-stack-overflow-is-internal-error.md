# R94: a deep write got `XX000` from a new gateway

**Found by** an independent model-run test of [H47](H47-deep-expression-halts-workers.md)'s fix, as a lead.

**How it showed.** `DELETE ... WHERE id > 0 AND greatest(985 arguments) / 2 < 0` got `XX000` until the JIT compiler had run. Nothing was applied.

**Cause.** The binder and the planner report an overflow of the session's stack as `54000`, but the check of a write builds evaluators after them.

**Fix.** The session reports every overflow so. A larger stack for sessions was rejected: a worker must be able to plan whatever a gateway accepts, and that rests on its stack being 16 times as large.

**Cost.** None. Near the limit, a new gateway may still refuse what an older one accepts.

**Test.** `StackOverflowTest`.

**Still open.** `InterpretedStackDepthTest` is expected to fail. It runs the statement in a JVM without the JIT compiler.
