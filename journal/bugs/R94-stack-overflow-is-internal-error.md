# R94: a deep write got `XX000` from a new gateway

**Found by** an independent model-run test of [H47](H47-deep-expression-halts-workers.md)'s fix, as a lead.

**How it showed.** `DELETE ... WHERE id > 0 AND greatest(985 arguments) / 2 < 0` got `XX000` until the JIT compiler had run. Nothing was applied.

**Cause.** The binder and the planner report an overflow of the session's stack as `54000`, but the check of a write builds evaluators after them.

**Fix.** The session reports every overflow so. A larger stack for sessions was rejected: a worker must be able to plan whatever a gateway accepts, and that rests on its stack being 16 times as large.

**Fixed limit.** In a JVM with `-Xint`, writes, queries and views passed at 500 levels, and queries overflowed at 750, in the generated `equals` of a record. `ExpressionDepths` now refuses more than 500, counting inlined columns. A first limit of 400 refused 200 nested `concat` calls, which the nesting limit of 250 admits: a call and its implicit operand are two levels.
The arguments of `greatest`, `least` and `concat` are combined in chains of 100, so 985 of them need 109 levels. A balanced tree would have changed the stored plans of short lists too.

**Cost.** New statements of 501 to 1,000 levels are refused. Stored views are exempt, but a query that inlines such a plain view is not.

**Test.** `StackOverflowTest`.

`InterpretedStackDepthTest`, which failed before, runs statements near the limit in a JVM without the JIT compiler.
