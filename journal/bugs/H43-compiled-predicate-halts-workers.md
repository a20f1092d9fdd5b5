# H43: an error in a compiled predicate halted all workers

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** `DELETE ... WHERE value::double precision < 0` on 120,001 rows, one of them a `numeric(400)` of 1e309, halted both workers, and again at every restart.

**Cause.** Generated code had an exception handler only around calls that are marked as fallible, whereas the interpreter has one around every call. The cast of any bounded numeric
was marked infallible, and so are other calls that fail only at extreme values: the normalization of an interval, `LIKE` beyond its step limit, and arithmetic at the limit of `numeric`.

**Fix.** Generated code handles the error of every call, so both evaluators agree whatever the marks say, and an affected log replays: its statement fails with `22003`. The cast is
fallible above 308 digits. The other marks stay, because they let the planner move common predicates; such an error may therefore be raised for a row that a later join would drop.

**Cost.** A few bytes of bytecode for each call.

**Tests.** `KernelCompilerTest.yieldsTheErrorOfAnyCall` and `yieldsTheErrorOfANumericBeyondTheRangeOfDouble`.

**Later fix.** A constant `LIKE` pattern counts as infallible only if at most 47 characters start at its first `%`, since 4 MiB of text then stay within the step limit. A longer one is evaluated after
the joins, which costs their state. `ExtremeValueErrorTest.reportsNoStepLimitForARowThatAJoinDrops` failed before.

**Fix of ad hoc joins.** The rest was blamed on the marks, but a view's plan already keeps such a row until its joins have decided. Only an ad hoc query moved the condition into its scan, where an error is final.
If a joined scan fails with `22003` or `22008`, the query is now repeated with filters that pass their errors on. That costs a second run without the filters' indexes, only for a query that would have failed.
`ExtremeValueErrorTest.reportsNoExtremeIntervalOfARowThatAJoinDrops` failed before.

**Attempt.** Marking the equality of intervals as fallible also passed that test. It was dropped, because `WHERE term = '1 day' ORDER BY amount LIMIT 3` then lost its index, and the binder and logged writes read the same marks.

**Still open.** A condition that moves into a joined subquery with its own operators, such as a `UNION ALL`; one on the right side of an outer join or `NOT EXISTS`; and an ad hoc `LIKE` on a computed text of over 4 MiB.
`ExtremeValueErrorTest.reportsNoExtremeIntervalOfAUnionsRowThatAJoinDrops` is expected to fail.
