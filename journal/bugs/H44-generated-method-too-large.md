# H44: a generated method above 64 KB halted all workers

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** A `DELETE` on 120,000 rows whose predicate had a `CASE` of 10 branches under `OR` and an `IN` of 14 constants halted both workers, and again at every
restart. A query got `XX000`, and a view was suspended.

**Cause.** The size check counted each distinct node once, but sibling blocks each repeat the code of a shared subexpression. Nothing handled the compiler's exception.

**Fix.** The emitter stops at 128 K characters of statements, and the kernel is then interpreted. So is a kernel whose compilation fails for any reason. Both evaluators give the
same words (H43, H47), so the choice is no part of an outcome, and an affected log replays with its statement applied. The comparisons with PostgreSQL pass a handler that
fails the test, so that the fallback hides no defect of the emitter.

**Cost.** Such expressions run at the interpreter's speed. HotSpot would not have compiled a method of that size either. A view that was suspended for this reason stays so until it is rebuilt.

**Tests.** `KernelCompilerTest.evaluatesFewDistinctNodesThatRepeatBeyondOneMethod` and `interpretsWhatTheCompilerRefuses`. A cluster that 5d6bf181 had left halting started with all its rows.
